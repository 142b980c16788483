#!/usr/bin/python3 -B
"""Two sources have an encoder each, and the feed's RTP count has got to over 30,000, as after 40 s at 8 Mbps.
Both lose power. The standby is back at once, and 3 s later it restarts again as the leader returns.
When the feed plays again, one of two edges restarts.

Right outcome: no RTP number steps back, and both edges end with the same numbers.
In `control` one encoder feeds both sources."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk, plans
from tests.rig.loopback.decoders import Sink, datagrams, playing, rtp_leaps
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream

if CONTROL:
    Encoder(Stream(1), Leg(5000, "udp"), Leg(5001, "udp"))
else:
    Encoder(Stream(1), Leg(5001, "udp"))
    Encoder(Stream(2, first_stamp=99999999), Leg(5000, "udp"))
oslo, rome = Sink(6000), Sink(6001)
hosts = desk.deploy(plans.TWO_SOURCES.replace("udp://127.0.0.1:600", "rtp://127.0.0.1:600"))
desk.start(*hosts)
playing(oslo, rome)
time.sleep(4)
# A restart of all adds 30,000 to the count, which saves the wait.
desk.kill(*hosts)
desk.start("venue", "relay", "oslo", "rome")
time.sleep(1)
desk.start("source")
playing(oslo, rome)
time.sleep(6)
given(not desk.log("source", "epoch"), "the first source did not lead")

desk.kill("venue", "source")
desk.start("source")
time.sleep(3)
desk.kill("source")
desk.start("source", "venue")
time.sleep(2)
playing(oslo, rome)
time.sleep(2)
desk.kill("rome")
desk.start("rome")
time.sleep(8)
a, b = ({each[4:]: int.from_bytes(each[2:4], "big") for each in datagrams(sink)[-200:]} for sink in (oslo, rome))
apart = {a[each] - b[each] for each in a if each in b}
back = [step for step in rtp_leaps(oslo) + rtp_leaps(rome) if step <= 0]
verdict(apart == {0} and not back, f"steps back: {back}; the edges' numbers end {sorted(apart)} apart")
