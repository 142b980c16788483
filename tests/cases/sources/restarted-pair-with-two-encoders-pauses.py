#!/usr/bin/env python3
"""Each of two sources has its own encoder, and states its delay. Both are killed, and the one that was not on air returns with an empty disk, a second before the other.
Right outcome: the site plays again within 4 s of that. In `control` one encoder feeds both."""
import shutil
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk, plans
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.threads import comes_about

if CONTROL:
    Encoder(Stream(1), Leg(5000, "udp"), Leg(5001, "udp"))
else:
    Encoder(Stream(1), Leg(5001, "udp"))
    Encoder(Stream(2, first_stamp=99999999), Leg(5000, "udp"))
oslo = Sink(6000)
plan = plans.TWO_SOURCES.replace("[sources]", 'encoder_delay = "0 ms"\n[sources]').replace(":6000", ":6000?late=300ms")
desk.start(*desk.deploy(plan))
desk.await_start()
playing(oslo)
time.sleep(4)
leader = max(("venue", "source"), key=lambda name: max((line["epoch"] for line in desk.log(name, "epoch")), default=0))
standby = "source" if leader == "venue" else "venue"
desk.kill(leader, standby)
shutil.rmtree(f"hosts/{standby}/node.state")
time.sleep(3)
had, began = len(oslo.data), time.time()
desk.start(standby)
time.sleep(1)
desk.start(leader)
given(comes_about(lambda: len(oslo.data) > had, 30, 0.1), "the site never played again")
waited = time.time() - began
verdict(waited < 4, f"the site played again {waited:.0f} s after the first source's return")
