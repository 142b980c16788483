#!/usr/bin/env python3
"""Hosts are admitted by hand. While the two sources are cut off from each other, the feed is withdrawn from paris beside one, and granted to '*' beside the other:
both Done. The grant is to be "cut down to the other edges", so after the line's return rome must play on. With the argument `control`, the withdrawal is left out.
With `upgrade`, the program in $BEFORE does all that, and the nodes are then restarted with this one."""
import os, sys, time

from tests.rig import case
from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.desk import file, must, nodes, run, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import admit_two_sides

if "upgrade" in sys.argv:
    case.BIN = os.environ["BEFORE"]
KEY = "cup.admitting-key"
sinks = admit_two_sides("lima", "paris", "rome")
encode_clip(80, 5000, 5001)
start("source", "standby", "north", "south", "lima", "paris", "rome")
playing(*sinks)
must("grant", KEY, file("source"), "*", "lima")
feed = "cup"
must("grant", KEY, file("source"), feed, "paris")
must("withdraw", KEY, file("source"), "*", "*")
time.sleep(2)
firewall("udp dport { 5000, 5001 } accept", "udp sport { 7003, 7004 } udp dport { 7003, 7004 } accept", "udp sport { 7003, 7004 } drop", "udp dport { 7003, 7004 } drop")
time.sleep(2)
if not CONTROL:
    must("withdraw", KEY, file("standby"), feed, "paris")
must("grant", KEY, file("source"), feed, "*")
playing(sinks[2])
firewall()
time.sleep(10)
if "upgrade" in sys.argv:
    print("before the upgrade", gets(2, *sinks))
    case.BIN = BIN
    for name in list(nodes):
        stop(name)
        start(name)
    time.sleep(10)
lima, paris, rome = gets(3, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(lima > 0 and rome > 0, f"the grant to '*' said Done, and rome played; after the line's return, in 3 s, rome got {rome} bytes, paris {paris} and lima {lima}; {listed}")
