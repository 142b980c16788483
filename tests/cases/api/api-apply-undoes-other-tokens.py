#!/usr/bin/env python3
"""Two administrators each fetch the plan from the API. Bert takes rome's right out and applies. Anna then adds an output to her copy and applies, without `force`.
Right outcome: "to undo someone else's change, it needs --force", so Anna is refused, and rome stays without the feed.
With the argument `control`, Anna fetches the plan after Bert's change."""
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, call, configure, expect, serve, token, tournament
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, start
from tests.rig.loopback.encoders import encode_clip

rome = Sink(6001)
start(*deploy(tournament()))
await_start()
encode_clip(50, 5000, 5001)
playing(rome)
configure(BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
serve()
anna, bert = token("anna", "administrator"), token("bert", "administrator")
annas, berts = (expect(200, who, "plan")["plan"] for who in (anna, bert))
expect(200, bert, "apply", {"plan": berts.replace('[[rights]]\nmatches = ["semi"]\nto = ["rome"]\n', "")})
time.sleep(3)
[between] = gets(2, rome)
if CONTROL:
    annas = expect(200, anna, "plan")["plan"]
status, _ = call(anna, "apply", {"plan": annas.replace('"udp://127.0.0.1:6000"', '["udp://127.0.0.1:6000", "udp://127.0.0.1:6002"]')})
time.sleep(5)
[after] = gets(2, rome)
verdict(not between and not after, f"after Bert's change rome got {between} bytes in 2 s; Anna's apply gave {status}, and rome then got {after}")
