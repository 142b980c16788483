#!/usr/bin/env python3
"""An upgrade from 0.5.0 rests overnight: the sources and the relay `north` are done, but not `south` or the sites. In the night the standby is
stopped for maintenance. During the next match `north` dies, which is the only fault.

An idle relay of 0.5.0 does not vote, so the night's roll has one seat, and no other can be given while the standby is away.

Right outcome: the sites ride out one relay's death, as they do with either release alone. In `control` both relays are upgraded."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.situations.channels import match

from lease_kit import QUIET_S, Decoders, is_stalled, leader, plan, right

NEW, case.BIN = case.BIN, other_program(release="0.5.0")
SITES = "oslo", "rome"
zero = int(time.time()) + 4
full_time, kick_off = zero + 12, zero + 12 + QUIET_S + 18
matches = match("first", "final", zero, full_time) + match("second", "final", kick_off, kick_off + 300)
Encoder(Stream(1), Leg(5000), Leg(5002))
sites = Decoders(*SITES)
hosts = desk.deploy(plan(SITES, relays=["north", "south"], tail=matches + right("first", *SITES) + right("second", *SITES)))
upgraded = {"venue", "studio", "north"} | ({"south"} if CONTROL else set())
desk.start(*set(hosts) - upgraded)
case.BIN = NEW
desk.start(*upgraded)
desk.await_start()
sites.await_playing(*SITES)
desk.until(kick_off - 8)
given(leader() == "venue", "the standby led")
desk.stop("studio")
desk.until(kick_off + 6)
sites.await_playing(*SITES, patience_s=2)
desk.kill("north")
died = time.time()
time.sleep(14)
played = [len(sites.made_between(site, died, died + 12)) for site in SITES]
verdict(min(played) > 550, f"of the 600 pictures after the relay's death the sites played {played}; the leader {'lacks' if is_stalled('venue') else 'holds'} the lease")
