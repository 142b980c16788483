#!/usr/bin/env python3
"""The first source shares a building with one of the two relays. Three sites play a match, and stay switched on. Between the matches the building loses
its power, which is the only fault. The standby, the other relay and all three sites, four of the five voters, are up and in touch at the next kick-off.

With two relays an idle site loses its seat. The roll is then the two relays, the standby loses the tie, and no site can be seated again.

Right outcome: the sites play the second match. In `control` the power fails during the first match."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.situations.channels import match

from lease_kit import Decoders, is_stalled, leader, plan, right

SITES = "oslo", "rome", "riga"
zero = int(time.time()) + 4
full_time, kick_off = zero + 16, zero + 44
matches = match("first", "final", zero, full_time) + match("second", "final", kick_off, kick_off + 300)
Encoder(Stream(1), Leg(5000), Leg(5002))
sites = Decoders(*SITES)
desk.start(*desk.deploy(plan(SITES, relays=["north", "south"], tail=matches + right("first", *SITES) + right("second", *SITES))))
desk.await_start()
sites.await_playing(*SITES)
given(time.time() < full_time - 6 and leader() == "venue", "the set started too slowly, or the standby led")
desk.until(full_time - 4 if CONTROL else full_time + 14)
desk.kill("venue", "north")
desk.until(kick_off + 17)
played = [len(sites.made_between(site, kick_off, kick_off + 15)) for site in SITES]
verdict(min(played) > 600, f"of the second match's first 750 pictures the sites played {played}; the standby {'lacks' if is_stalled('studio') else 'holds'} the lease")
