#!/usr/bin/env python3
"""A site has a right to a match, whose encoder has long been running, with a keyframe every 2 s. Nothing fails. Viewers ask for the feed's playlist from the
moment at which the kick-off is due. No edge has had the feed for longer than this one.
Right outcome: they get it, since the right began 5 s early for that, and /health passes.
With the argument `control`, the site has a right to the feed at all times."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, start, until
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import ask

feeds = Feeds(60, "a", groups={"a": 60})
zero = int(time.time()) + 25
right = 'feeds = ["a"]' if CONTROL else 'matches = ["final"]'
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, feeds.a.outputs = "udp://127.0.0.1:6000?late=1s", viewers = {{ listen = "127.0.0.1:8080", open = true }} }}
{match("final", "a", zero, zero + 100)}[[rights]]
{right}
to = ["oslo"]
""")))
await_start()
decoder = Sink(6000)
feeds.play()
answers = []
for step in range(56):
    until(zero + 1.2 + step / 4)
    answers.append((ask(8080, "feeds/a/live.m3u8")[0], ask(7083, "health?feed=a")[0]))
given(feeds.between("a", zero - 1, zero + 12) <= set(feeds.shown(decoder)), "the edge did not play")
refused, unhealthy = (sum(code != 200 for code in codes) / 4 for codes in zip(*answers))
verdict(not refused, f"the playlist was refused for the match's first {refused} s, and /health failed for {unhealthy} s")
