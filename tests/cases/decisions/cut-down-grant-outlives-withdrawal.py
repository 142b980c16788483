#!/usr/bin/env python3
"""A grant of every feed to everyone crosses the withdrawal of the feed clips from paris. Later `withdraw '*' '*'` says Done.
Right outcome: the grant is gone whole, so paris, which was never granted cup by name, no longer gets it.
With the argument `control`, the withdrawal of clips is made before the grant, and so does not cross it."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.desk import file, must, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import admit_two_sides

KEY = "cup.admitting-key"
sinks = admit_two_sides("lima", "paris", "rome")
encode_clip(60, 5000, 5001)
start("source", "standby", "north", "south", "lima", "paris", "rome")
playing(*sinks)
must("grant", KEY, file("source"), "cup", "lima")
must("grant", KEY, file("source"), "clips", "paris")
must("withdraw", KEY, file("source"), "*", "*")
if CONTROL:
    must("withdraw", KEY, file("source"), "clips", "paris")
time.sleep(2)
firewall("udp dport { 5000, 5001 } accept", "udp sport { 7003, 7004 } udp dport { 7003, 7004 } accept", "udp sport { 7003, 7004 } drop", "udp dport { 7003, 7004 } drop")
time.sleep(2)
if not CONTROL:
    must("withdraw", KEY, file("standby"), "clips", "paris")
must("grant", KEY, file("source"), "*", "*")
firewall()
time.sleep(8)
must("withdraw", KEY, file("source"), "*", "*")
time.sleep(5)
lima, paris, rome = gets(3, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(lima > 0 and paris == rome == 0, f"withdraw '*' '*' said Done; then in 3 s paris got {paris} bytes of cup, rome {rome} and lima {lima}; {listed}")
