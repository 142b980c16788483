#!/usr/bin/env python3
"""A set of 0.5.0 is upgraded on air, host by host, and only the standby is still to go. Each source has its own encoder, so the leader keeps the lead.
Oslo takes the match, and three other sites have bought a
later one. Then the leader dies, which is the only fault.

The new leader has seated the idle sites, which vote only when they are called on their links. A standby of 0.5.0 makes no such calls, so it gets two votes of five.

Right outcome: Oslo plays on, as it does with either release alone. In `control` the standby is upgraded too."""
import os
import signal
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.situations.channels import match
from tests.rig.loopback.successors import must_upgrade, running

from lease_kit import Decoders, is_stalled, leader, plan, right

NEW, case.BIN = case.BIN, other_program(release="0.5.0")
zero = int(time.time())
matches = match("now", "final", zero, zero + 600) + match("later", "final", zero + 3600, zero + 7200)
idle = ["rome", "riga", "bern"]
text = plan(["oslo", *idle], feed='encoder_delay = "0 ms"', tail=matches + right("now", "oslo") + right("later", *idle))
Encoder(Stream(1), Leg(5000))
Encoder(Stream(2, first_stamp=9999999), Leg(5002))
sites = Decoders("oslo")
desk.start(*desk.deploy(text))
desk.await_start()
sites.await_playing("oslo")
time.sleep(3)
case.BIN = NEW
for name in ["north", "oslo", *idle] + ["studio"] * CONTROL + ["venue"]:
    must_upgrade(desk.file(name))
time.sleep(6)
given(leader() == "venue", "the standby led")
os.kill(running("venue")[-1], signal.SIGKILL)
died = time.time()
time.sleep(17)
played = len(sites.made_between("oslo", died, died + 15))
verdict(played > 550, f"Oslo played {played} of the 750 pictures after the leader's death; the standby {'lacks' if is_stalled('studio') else 'holds'} the lease")
