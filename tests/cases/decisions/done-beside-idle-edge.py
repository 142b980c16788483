#!/usr/bin/env python3
"""The source is cut off from everyone but oslo, which it feeds directly. Oslo's key is revoked beside paris, an edge that has no feed open. No source can know of that,
so the command must not say Done while oslo plays on. With the argument `control`, it is given beside the relay north."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace("oslo = {", 'oslo = { listen = "127.0.0.1:7005",')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(60, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(8)
firewall("udp sport 7000 udp dport 7005 accept", "udp sport 7005 udp dport 7000 accept",
         "udp dport { 7000, 7005 } drop", "udp sport { 7000, 7005 } drop")
time.sleep(8)
run("keys", "revoke", "cup.admitting-key", "oslo")
code, said = run("revoke", file("north" if CONTROL else "paris"), "oslo.revocation")
time.sleep(5)
oslo, _ = gets(2, *sinks)
verdict(code != 0 or oslo == 0, f"`revoke` exited with {code} and said {' '.join(said.split())!r}; 5 s later, in 2 s, oslo got {oslo} bytes")
