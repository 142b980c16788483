#!/usr/bin/env python3
"""A withdrawal from the site paris crosses a grant to '*', which is then listed as '* but paris ...'. Later the site gets a second host.
Right outcome: no host of paris gets the feed. With the argument `control`, the second host is in the site before the crossing."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = "control" in sys.argv[1:]
KEY = "cup.admitting-key"
for name, port, other, input in ("source", 7000, 7003, 5000), ("standby", 7003, 7000, 5001):
    host("source", name, f'listen = "127.0.0.1:{port}"\ninput = "udp://127.0.0.1:{input}"\njoin = ["127.0.0.1:{other}", "127.0.0.1:{port + 1}"]\nstatus.listen = {port + 80}')
for name, port, others in ("north", 7001, (7000, 7003)), ("south", 7004, (7003, 7000)):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = {json.dumps([f"127.0.0.1:{p}" for p in others])}\nstatus.listen = {port + 80}')
for n, name in enumerate(("lima", "paris-1", "paris-2")):
    host("edge", name, f'join = ["127.0.0.1:7001"]\noutputs = ["udp://127.0.0.1:{6000 + n}"]\nstatus.listen = {7090 + n}')
sinks = Sink(6000), Sink(6001), Sink(6002)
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
