#!/usr/bin/env python3
"""While two sources are cut off from each other, clips is withdrawn from paris and studio from '*' beside one, and every feed is granted to everyone beside the other:
all Done. Right outcome: the grant is cut down to the other feeds, so after the line's return paris plays cup as rome does.
With the argument `control`, studio is not withdrawn."""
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
for feed, holder in ("cup", "lima"), ("clips", "paris"), ("studio", "*"):
    must("grant", KEY, file("source"), feed, holder)
must("withdraw", KEY, file("source"), "*", "*")
time.sleep(2)
firewall("udp dport { 5000, 5001 } accept", "udp sport { 7003, 7004 } udp dport { 7003, 7004 } accept", "udp sport { 7003, 7004 } drop", "udp dport { 7003, 7004 } drop")
time.sleep(2)
must("withdraw", KEY, file("standby"), "clips", "paris")
if not CONTROL:
    must("withdraw", KEY, file("standby"), "studio", "*")
must("grant", KEY, file("source"), "*", "*")
playing(*sinks)
firewall()
time.sleep(10)
lima, paris, rome = gets(3, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(paris > 0 and rome > 0, f"nobody withdrew cup; after the line's return, in 3 s, paris got {paris} bytes of it and rome {rome}; {listed}")
