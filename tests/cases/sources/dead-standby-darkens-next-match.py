#!/usr/bin/env python3
"""A set has two sources with an encoder each, and no relay. The standby dies during Oslo's match. The next match is Rome's alone, and Oslo,
which is all of the roll, votes no more once its right has ended.

Right outcome: Rome plays its match. In `control` the set has one relay."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.plans import TWO_SOURCES, without_relays
from tests.rig.loopback.situations.channels import match

zero = int(time.time()) + 4
plan = TWO_SOURCES + match("first", "final", zero, zero + 14) + match("second", "final", zero + 28, zero + 300)
plan += '[[rights]]\nmatches = ["first"]\nto = ["oslo"]\n[[rights]]\nmatches = ["second"]\nto = ["rome"]\n'
Encoder(Stream(1), Leg(5001, "udp"))
Encoder(Stream(2, first_stamp=9999999), Leg(5000, "udp"))
oslo, rome = Sink(6000), Sink(6001)
desk.start(*desk.deploy(plan if CONTROL else without_relays(plan)))
desk.await_start()
desk.until(zero + 8)
desk.kill("source")
desk.until(zero + 11)
given(all(gets(2, oslo)), "Oslo did not play on without the standby")
desk.until(zero + 32)
got = gets(2, rome)[0]
verdict(got, f"in 2 s of its match rome got {got} bytes")
