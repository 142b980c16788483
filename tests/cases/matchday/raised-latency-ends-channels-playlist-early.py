#!/usr/bin/env python3
"""The operator raises the latency from 1.2 s to 5 s, 2 s before a match ends. Viewers watch the feed `channel`.
Right outcome: they get the match's last pictures, and then a playlist that has ended.
With the argument `control`, the latency is raised 8 s sooner."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, must, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import ask, follow

feeds = Feeds(50, "a", kbps=300, groups={"a": 60})
zero = int(time.time()) + 12
start(*deploy(feeds.plan(TWINS + match("final", "a", zero, zero + 20))))
await_start()
decoder, segments = Sink(6000), follow(8080)
until(zero - 7.5)
feeds.play()
until(zero + (10 if CONTROL else 18))
must("latency", file("source"), "5000ms")
until(zero + 22.4)
is_early = b"ENDLIST" in ask(8080, "feeds/channel/live.m3u8")[1]
until(zero + 32)
last = set(feeds.shown(decoder)[-150:])
given(feeds.between("a", zero + 19.5, zero + 19.9) & last, "the channel did not play to the end")
lacking = last - {picture for body in list(segments.values()) for picture in feeds.within(body)}
status, playlist = ask(8080, "feeds/channel/live.m3u8")
verdict(not is_early and not lacking and b"ENDLIST" in playlist, f"the playlist ended {'too early' if is_early else 'no sooner than the match'}; viewers lack {len(lacking)} of the last pictures, and 7 s after them the playlist is answered with {status}")
