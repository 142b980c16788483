#!/usr/bin/env python3
"""Bert takes rome's right out of the API's plan and applies it. Oslo is down, so the call waits for it. The API is killed once the plan is in force, and starts again.
Anna then fetches the plan, adds an output, and applies it without `force`.
Right outcome: "to undo someone else's change, it needs --force", so she is given Bert's plan or is refused, and rome stays without the feed.
With the argument `control`, the API is killed after Bert's answer."""
import contextlib
import shutil
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, call, configure, expect, serve, token, tournament
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, kill, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.threads import in_background

rome = Sink(6001)
start(*deploy(tournament()))
await_start()
encode_clip(70, 5000, 5001)
playing(rome)
configure(BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
serve()
anna, bert = token("anna", "administrator"), token("bert", "administrator")
stop("oslo")


def berts_change() -> None:
    plan = expect(200, bert, "plan")["plan"].replace('[[rights]]\nmatches = ["semi"]\nto = ["rome"]\n', "")
    with contextlib.suppress(OSError):
        call(bert, "apply", {"plan": plan})


calling = in_background(berts_change)
await_given("rome lost the feed", lambda: not gets(0.5, rome)[0])
if CONTROL:
    calling.join()
kill("api")
serve()
time.sleep(6)
given(not gets(2, rome)[0], "Bert's plan did not hold")
annas = expect(200, anna, "plan")["plan"].replace('"udp://127.0.0.1:6000"', '["udp://127.0.0.1:6000", "udp://127.0.0.1:6002"]')
status, _ = call(anna, "apply", {"plan": annas})
time.sleep(4)
[after] = gets(2, rome)
verdict(not after, f"Anna's apply gave {status}, and rome, whose right Bert had taken out, then got {after} bytes in 2 s")
