#!/usr/bin/env python3
"""A set's keys end in 15 s. `apply` renews them, with a plan that also gives rome a recording which its `allow_paths` does not allow. It says that rome's key is renewed.
Right outcome: a host that refuses "keeps its last settings", and so plays on past the old key's end, as one with its `Own file` does.
With the argument `control`, the plan has no recording. It needs faketime."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import install, log, run, run_in_one_line, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(40))
write(plan())
code, said = run("plan", "desk/cup.toml", date=f"-{365 * 86400 - 15}")
ends = time.time() + 15
given(code == 0, said)
install(*HOSTS)
start(*HOSTS)
sinks = Sink(6000), Sink(6001)
encode(feed, 5000)
playing(*sinks)
if not CONTROL:
    write(plan().replace('"udp://127.0.0.1:6001"', '["udp://127.0.0.1:6001", "final.ts"]'))
code, said = run_in_one_line("apply", "desk/cup.toml")
given("rome are renewed" in said and time.time() < ends, said)
until(ends + 12)
oslo, rome = gets(2, *sinks)
verdict(oslo and rome, f"12 s after the old keys' end, in 2 s oslo got {oslo} bytes and rome {rome}; "
                       f"its log: {[event['message'] for event in log('rome', 'refused_by_peer')][:1]}")
