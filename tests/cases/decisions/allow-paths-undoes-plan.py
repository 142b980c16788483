#!/usr/bin/env python3
"""An applied plan has moved oslo's decoder and changed a leaked token. The next one adds a recording, and oslo refuses it: "see allow_paths".
The operator adds that line to oslo's own file, followed by an empty line, and reloads. No setting of the plan's is touched.
Right outcome: the decoder goes on playing, and the leaked token stays shut out; or the reload says that it would drop the applied plan.
With the argument `control`, no empty line follows."""
import json, os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

FPS = 30

OLD, NEW = "leaked-token-0123456789", "fresh-token-0123456789"


def plan(token, *outputs):
    write(ONE_RELAY + f'oslo = {{ status.listen = 7082, feeds.final.outputs = {json.dumps(outputs)}, '
          f'viewers = {{ listen = "127.0.0.1:8080", tokens = ["{token}"], threads = 1 }} }}\n')


feed = frames(clip(35))
plan(OLD, "udp://127.0.0.1:6000")
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink, sent = Sink(6001), encode(feed)
time.sleep(12)
plan(NEW, "udp://127.0.0.1:6001")
moved, _ = run("apply", "desk/cup.toml")
os.mkdir("recordings")
plan(NEW, "udp://127.0.0.1:6001", DIR + "/recordings/final.ts")
_, refusal = run("apply", "desk/cup.toml")
if moved != 0 or "allow_paths" not in refusal:
    verdict(False, "could not judge: " + refusal)
text = open(file("oslo")).read()
open(file("oslo"), "w").write(f'allow_paths = ["{DIR}/recordings"]\n' + ("" if CONTROL else "\n") + text)
code, said = run("reload", file("oslo"))
begins = time.time()
time.sleep(6)
have, owed = got(sent, sink.data, begins, begins + 4)
leaks = get(OLD + "/feeds/final/live.m3u8", 5) is not None
wall = json.loads(run("status", file("source"), "--json")[1])
verdict(have > owed - 10 and not leaks, f"reload ended with {code} and said {said.strip()!r}; the decoder then got {have} of {owed} frames; "
        f"the leaked token opens oslo: {leaks}; the wall says {wall['headline']!r} ({wall['severity']})")
