#!/usr/bin/env python3
"""With the stolen key of the operator anna, someone makes the edge lima a host of the site oslo. The owner puts that right with `site`, and names oslo and its new twin
as the hosts, which says `Done`. She then revokes anna with --undo-since.
Right outcome: that reverts only the thief's work. The edge oslo was a host of its site before the theft, and is by the owner's last word, so it plays on.
With the argument `control`, the owner gives her `site` after the revocation."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, must, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE

deploy('operators = ["anna"]\n' + ONE_SITE + 'twin = {}\nlima = {}\n[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')
start("source", "relay", "oslo")
await_start()
oslo = Sink(6000)
encode_clip(40, 5000)
playing(oslo)
entry = re.search(r"entry (\d+)", done("site", "desk/anna.operator-key", "127.0.0.1:7001", "oslo", "oslo", "lima", "--force"))[1]
must("keys", "revoke", KEY, "anna")
steps = [("site", KEY, file("source"), "oslo", "oslo", "twin", "--force"), ("revoke", file("source"), "anna.revocation", "--undo-since", entry, "--key", KEY)]
for step in reversed(steps) if CONTROL else steps:
    done(*step)
time.sleep(7)
(played,) = gets(3, oslo)
sites = [line for line in run("controls", file("source"))[1].splitlines() if "the site" in line]
verdict(played, f"afterwards {sites}, and oslo got {played} bytes in 3 s")
