#!/usr/bin/env python3
"""The plan grants the feed to oslo and to a spare edge. A withdrawal from the spare fails beside a relay that is cut off. Beside the source, the spare is made
oslo's twin: Done. The relay's line returns. Nobody has withdrawn anything from oslo, so it must play on.
With the argument `control`, the withdrawal is left out. With `named`, oslo's edge is called oslo-1, and it passes."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.sandbox import firewall

EDGE = "oslo-1" if "named" in sys.argv else "oslo"
write(TWO_RELAYS + f"""\
{EDGE} = {{ site = "oslo", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
spare = {{ status.listen = 7084 }}
[[rights]]
feeds = ["final"]
to = ["oslo", "spare"]
""")
must("plan", "desk/cup.toml")
HOSTS = "source", "north", "south", EDGE, "spare"
install(*HOSTS)
sink = Sink(6000)
encode_clip(60, 5000)
start(*HOSTS)
playing(sink)
time.sleep(2)
firewall("udp dport 7002 drop", "udp sport 7002 drop")
if not CONTROL:
    run("withdraw", "desk/cup.admitting-key", file("south"), "final", "spare")
must("site", "desk/cup.admitting-key", file("source"), "oslo", EDGE, "spare", "--force")
playing(sink)
firewall()
time.sleep(10)
oslo, = gets(3, sink)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(oslo > 0, f"10 s after the relay's return, in 3 s, oslo got {oslo} bytes; {listed}")
