#!/usr/bin/env python3
"""A spare edge is admitted by hand, with `keys admit`, and its folder is put beside the plan's. Its node file began as a copy of rome's, first comment and all.
It was never in the plan. An unchanged plan is run and the source reloaded; the spare must play on, as it did in earlier releases.
With the argument `control`, the comment is left out of the copy."""
import os, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace('["oslo", "rome"]', '["*"]')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
os.mkdir("hosts/spare")
run("keys", "admit", "cup.admitting-key", "edge", "spare", "-o", "hosts/spare/node.key")
copy = open(file("rome")).read().replace("6001", "6002").replace("7084", "7086").replace("rome", "spare")
open(file("spare"), "w").write(copy.split("\n", 1)[1] if CONTROL else copy)
sinks = Sink(6000), Sink(6002)
encode_clip(40, 5000)
start("source", "north", "south", "oslo", "spare")
time.sleep(8)
if not all(gets(2, *sinks)):
    verdict(False, "not both sites played at first")
code, said = run("apply" if "apply" in sys.argv else "plan", "cup.toml")
run("reload", file("source"))
time.sleep(5)
oslo, spare = gets(2, *sinks)
verdict(spare > 0, f"it said {' '.join(said.split())!r}; then in 2 s spare got {spare} bytes and oslo {oslo}; its key file is {'there' if os.path.exists('hosts/spare/node.key') else 'gone'}")
