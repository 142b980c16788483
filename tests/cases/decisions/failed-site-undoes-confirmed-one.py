#!/usr/bin/env python3
"""The site oslo has two hosts. A `site` that takes the second out fails beside a relay that is cut off. The operator thinks again, and names both
hosts beside the source: Done. The relay's line returns. The last word was confirmed, so both must go on playing.
With the argument `control`, the failed command is left out."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write(TWO_RELAYS + """\
oslo-1 = { site = "oslo", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
oslo-2 = { site = "oslo", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
[[rights]]
feeds = ["final"]
to = ["oslo"]
""")
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(60, 5000)
start("source", "north", "south", "oslo-1", "oslo-2")
time.sleep(7)
firewall("udp dport 7002 drop", "udp sport 7002 drop")
if not CONTROL:
    run("site", "--force", "cup.admitting-key", file("south"), "oslo", "oslo-1")
code, said = run("site", "cup.admitting-key", file("source"), "oslo", "oslo-1", "oslo-2")
if code or not all(gets(2, *sinks)):
    verdict(False, f"not both hosts played after `site` said {said!r}")
firewall()
time.sleep(10)
first, second = gets(3, *sinks)
run("controls", file("source"))
verdict(first > 0 and second > 0, f"`site` said Done; 10 s after the relay's return, in 3 s, oslo-2 got {second} bytes and oslo-1 {first}")
