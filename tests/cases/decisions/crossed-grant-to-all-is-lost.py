#!/usr/bin/env python3
"""Hosts are admitted by hand. While the two sources are cut off from each other, the feed is withdrawn from paris beside one, and granted to '*' beside the other:
both Done. The grant is to be "cut down to the other edges", so after the line's return rome must play on. With the argument `control`, the withdrawal is left out.
With `upgrade`, the program in $BEFORE does all that, and the nodes are then restarted with this one."""
import sys
sys.dont_write_bytecode = True
from desk import *
import desk
if "upgrade" in sys.argv:
    desk.BIN = os.environ["BEFORE"]
KEY = "cup.admitting-key"
for name, port, other, input in ("source", 7000, 7003, 5000), ("standby", 7003, 7000, 5001):
    host("source", name, f'listen = "127.0.0.1:{port}"\ninput = "udp://127.0.0.1:{input}"\njoin = ["127.0.0.1:{other}", "127.0.0.1:{port + 1}"]\nstatus.listen = {port + 80}')
for name, port, others in ("north", 7001, (7000, 7003)), ("south", 7004, (7003, 7000)):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = {json.dumps([f"127.0.0.1:{p}" for p in others])}\nstatus.listen = {port + 80}')
for n, name in enumerate(("lima", "paris", "rome")):
    host("edge", name, f'join = ["127.0.0.1:7001"]\noutputs = ["udp://127.0.0.1:{6000 + n}"]\nstatus.listen = {7090 + n}')
sinks = Sink(6000), Sink(6001), Sink(6002)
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
if "control" not in sys.argv:
    must("withdraw", KEY, file("standby"), feed, "paris")
must("grant", KEY, file("source"), feed, "*")
playing(sinks[2])
firewall()
time.sleep(10)
if "upgrade" in sys.argv:
    print("before the upgrade", gets(2, *sinks))
    desk.BIN = BIN
    for name in list(nodes):
        stop(name)
        start(name)
    time.sleep(10)
lima, paris, rome = gets(3, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(lima > 0 and rome > 0, f"the grant to '*' said Done, and rome played; after the line's return, in 3 s, rome got {rome} bytes, paris {paris} and lima {lima}; {listed}")
