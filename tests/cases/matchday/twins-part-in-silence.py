#!/usr/bin/env python3
"""Oslo's twins carry the feed a on their channel, and a match kicks off on that same feed. One twin is cut off for 5 s just then.
Right outcome: the twins go on giving the same HLS names and numbers, or else the one that lost frames beside the cut shows a trouble.
With the argument `control`, it is cut off 5 s later."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, run, start, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import ask, segments_in

feeds = Feeds(60, "a")
zero = int(time.time()) + 16
start(*deploy(feeds.plan(TWINS.replace("channel.outputs", 'channel.feed = "a", channel.outputs') + match("final", "a", zero, zero + 200))))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + (3.5 if CONTROL else -1.5))
firewall("udp dport 7010 drop", "udp sport 7010 drop")
time.sleep(5)
firewall()
until(zero + 28)
names = [segments_in(ask(port, "feeds/channel/live.m3u8")[1]) for port in (8080, 8081)]
given(all(len(its) > 4 for its in names), "a twin has no playlist")
named = [{ask(port, "feeds/channel/" + name)[1]: name for name in its[-4:]} for port, its in zip((8080, 8081), names)]
pairs = [(name, named[1][body]) for body, name in named[0].items() if body and body in named[1]]
given(pairs, "the twins have no segment in common")
troubles = [line for line in run("status", file("source"))[1].splitlines() if "twin" in line and "channel" in line]
verdict(all(one == other for one, other in pairs) or troubles, f"28 s after the kick-off the twins name one segment {' and '.join(pairs[-1])}; the status has {len(troubles)} troubles about it")
