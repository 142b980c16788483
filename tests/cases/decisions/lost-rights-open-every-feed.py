#!/usr/bin/env python3
"""A set was admitted by hand, has no rights file, and grants the feed only to oslo. Its edges reach the two relays, and not the source. All three servers lose their
disks. The relays then give no edge a feed, and advise `keepers --renew`, which the owner runs beside the source. She states no rights.
Right outcome: no edge gets a feed until rights are stated again. Above all rome, which never had a right, gets nothing.
With the argument `control`, she runs it beside a relay."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, done, host, kill, run_in_one_line, server_keys, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.state_folders import restart_with_empty_disk

KEY, SERVERS = "cup.admitting-key", ["source", "north", "south"]
firewall("udp dport 7000 udp sport != { 7001, 7002 } drop")
host("relay", "north", server_keys(7001, 7000, 7002))
host("relay", "south", server_keys(7002, 7000, 7001))
host("source", "source", 'input = "udp://127.0.0.1:5000"\n' + server_keys(7000, 7001, 7002))
for n, name in enumerate(["oslo", "rome"]):
    host("edge", name, f'join = ["127.0.0.1:7001", "127.0.0.1:7002"]\noutputs = "udp://127.0.0.1:{6000 + n}"\nstatus.listen = {7083 + n}')
start(*SERVERS)
await_start()
time.sleep(3)
done("withdraw", KEY, "source.toml", "*", "*")
done("grant", KEY, "source.toml", "cup", "oslo")
start("oslo", "rome")
oslo, rome = Sink(6000), Sink(6001)
encode_clip(70, 5000)
playing(oslo)
time.sleep(2)

kill(*SERVERS)
for name in SERVERS:
    restart_with_empty_disk(name)
time.sleep(8)
if any(gets(2, oslo, rome)):
    cannot_judge("an edge played before the renewal")
said = run_in_one_line("keepers", "north.toml" if CONTROL else "source.toml", "--renew", "--key", KEY)[1]
time.sleep(12)
(leaked,) = gets(3, rome)
verdict(not leaked, f"the renewal said {said.split(' It is')[0]!r}, and rome got {leaked} bytes in 3 s")
