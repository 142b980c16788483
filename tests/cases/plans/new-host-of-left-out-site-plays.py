#!/usr/bin/env python3
"""A withdrawal from the site paris crosses a grant to '*', which is then listed as '* but paris ...'. Later the site gets a second host.
Right outcome: no host of paris gets the feed. With the argument `control`, the second host is in the site before the crossing."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.desk import file, must, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import admit_two_sides

KEY = "cup.admitting-key"
sinks = admit_two_sides("lima", "paris-1", "paris-2")
encode_clip(60, 5000, 5001)
start("source", "standby", "north", "south", "lima", "paris-1")
playing(*sinks[:2])
must("site", KEY, file("source"), "paris", "paris-1", *["paris-2"] * CONTROL)
must("grant", KEY, file("source"), "*", "lima")
must("grant", KEY, file("source"), "cup", "paris")
must("withdraw", KEY, file("source"), "*", "*")
time.sleep(2)
firewall("udp dport { 5000, 5001 } accept", "udp sport { 7003, 7004 } udp dport { 7003, 7004 } accept", "udp sport { 7003, 7004 } drop", "udp dport { 7003, 7004 } drop")
time.sleep(2)
must("withdraw", KEY, file("standby"), "cup", "paris")
must("grant", KEY, file("source"), "cup", "*")
firewall()
time.sleep(8)
must("grant", KEY, file("source"), "clips", "lima")
if not CONTROL:
    must("site", KEY, file("source"), "paris", "paris-1", "paris-2")
start("paris-2")
time.sleep(8)
lima, first, second = gets(3, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "paris" in line]
verdict(lima > 0 and first == second == 0, f"the feed was withdrawn from the site paris; in 3 s, paris-1 got {first} bytes, paris-2 {second} and lima {lima}; {listed}")
