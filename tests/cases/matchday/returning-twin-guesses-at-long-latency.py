#!/usr/bin/env python3
"""Oslo's twins carry feeds with a latency of 3 s. One is cut off for about 7 s across each of two kick-offs. The other plays on, and can be heard again at once.
Right outcome: the one that comes back waits for its twin's numbers, and sends no frame under others.
With the argument `control`, the latency is 1.2 s."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import await_start, deploy, start, until
from tests.rig.loopback.sandbox import cut_off, firewall
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

LATENCY = f'latency = "{1200 if CONTROL else 3000} ms"'
feeds = Feeds(50, "a", "b", kbps=300)
zero = int(time.time()) + 10
matches = match("one", "a", zero, zero + 8) + match("two", "b", zero + 8, zero + 20) + match("three", "a", zero + 20, zero + 200)
start(*deploy(feeds.plan(TWINS + matches, a=LATENCY, b=LATENCY)))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
for begins, ends in (6, 13.2), (18, 25.7):
    until(zero + begins)
    cut_off(7011)
    until(zero + ends)
    firewall()
until(zero + 34)
one, other = ({picture: each[2:4] for each in datagrams(sink) for picture in feeds.within(each[12:])} for sink in decoders)
given(feeds.between("a", zero + 29, zero + 30) & set(one) & set(other), "a twin did not play to the end")
apart = sum(number != other.get(picture, number) for picture, number in one.items())
verdict(not apart, f"{apart} frames left the twins under different RTP numbers; the returning twin's leapt by {rtp_leaps(decoders[1])}")
