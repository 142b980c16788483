#!/usr/bin/env python3
"""While two sources are cut off from each other, clips is withdrawn from paris and studio from '*' beside one, and every feed is granted to everyone beside the other:
all Done. Right outcome: the grant is cut down to the other feeds, so after the line's return paris plays cup as rome does.
With the argument `control`, studio is not withdrawn."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = "control" in sys.argv[1:]
KEY = "cup.admitting-key"
for name, port, other, input in ("source", 7000, 7003, 5000), ("standby", 7003, 7000, 5001):
    host("source", name, f'listen = "127.0.0.1:{port}"\ninput = "udp://127.0.0.1:{input}"\njoin = ["127.0.0.1:{other}", "127.0.0.1:{port + 1}"]\nstatus.listen = {port + 80}')
for name, port, others in ("north", 7001, (7000, 7003)), ("south", 7004, (7003, 7000)):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = {json.dumps([f"127.0.0.1:{p}" for p in others])}\nstatus.listen = {port + 80}')
for n, name in enumerate(("lima", "paris", "rome")):
    host("edge", name, f'join = ["127.0.0.1:7001"]\noutputs = ["udp://127.0.0.1:{6000 + n}"]\nstatus.listen = {7090 + n}')
sinks = Sink(6000), Sink(6001), Sink(6002)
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
