#!/usr/bin/env python3
"""Oslo's twins have two matches with a pause of 32 s. One twin is restarted in the pause, with its state folder. The second match's encoder starts 2 s
after the planned kick-off, and both twins play it from its very first frame.
Right outcome: after a pause of over 30 s, both give the same HLS names and numbers.
With the argument `control`, the encoder starts 3 s before the kick-off."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, start, stop, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import ask, segments_in

feeds = Feeds(35, "a", "b")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(TWINS + match("first", "a", zero, zero + 6) + match("second", "b", zero + 38, zero + 200))))
await_start()
decoders = Sink(6000), Sink(6002)
wait = zero + (35 if CONTROL else 40) - time.time()
feeds.clips["b"] = [(at + wait, frame) for at, frame in feeds.clips["b"]]
feeds.play()
until(zero + 15)
stop("oslo-2")
start("oslo-2")
until(zero + 58)
firsts = [[picture for picture in feeds.shown(decoder) if picture[0] == "b"][:1] for decoder in decoders]
given(firsts[0] and firsts[0] == firsts[1], f"the twins began the match at {firsts}")
names = [segments_in(ask(port, "feeds/channel/live.m3u8")[1]) for port in (8080, 8081)]
named = [{ask(port, "feeds/channel/" + name)[1]: name for name in its[-4:]} for port, its in zip((8080, 8081), names)]
pairs = [(name, named[1][body]) for body, name in named[0].items() if body and body in named[1]]
given(pairs, "the twins have no segment in common")
verdict(all(one == other for one, other in pairs), f"20 s into the second match the twins name one segment {' and '.join(pairs[-1])}")
