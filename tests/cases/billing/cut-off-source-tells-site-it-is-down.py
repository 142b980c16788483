#!/usr/bin/env python3
"""The API has both sources' status ports, by a management network. The first source loses its way to all other nodes, and the standby takes over.
Oslo plays on.
Right outcome: Oslo's own page says that it plays, as the source that it follows knows.
With the argument `control`, the first source dies instead."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import token
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import nodes
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(90)
decoder = Sink(6000)
spare = 'spare = { address = "127.0.0.1:7005", status.listen = 7085, feeds.north.input = "udp://127.0.0.1:5005" }'
plan = TWO_FEEDS.replace('["source"]', '["source", "spare"]', 1).replace("[relays]", spare + "\n[relays]")
admin = begin(
    plan + '[edges]\noslo = { takes = ["north"], feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n',
    'servers = ["127.0.0.1:7001", "127.0.0.1:7002"]\nstatus_ports = ["127.0.0.1:7080", "127.0.0.1:7085"]',
)
login = token("oslo-desk", "site", "--site", "oslo")
encode(north, 5000, 5005)
playing(decoder)
time.sleep(5)
if CONTROL:
    nodes["source"].kill()
else:
    firewall("udp dport 7000 drop", "udp sport 7000 drop")
time.sleep(12)
states = []
for _ in range(5):
    given(gets(3, decoder)[0] > 0, "Oslo does not play")
    states += [(feed["state"], feed["hosts_delivering"]) for feed in ok(login, "site-status")["feeds"] if feed["feed"] == "north"]
verdict(states.count(("live", 1)) >= 4, f"Oslo's decoder played throughout; from 15 to 27 s after the fault its page had these states and playing hosts: {states}")
