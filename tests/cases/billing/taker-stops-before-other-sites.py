#!/usr/bin/env python3
"""Oslo, which runs an edge, and tv2, a taker by SRT from a hub, have the same three timed rights to a feed.
Right outcome: each time, both stop on the same frame, the last that is due 100 ms before the right ends.
With the argument `control`, the rights are to matches with those times."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, start, until
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(60, "a")
zero = int(time.time()) + 6
spans = [(zero + 14 * n, zero + 14 * n + 7) for n in range(3)]
rights = "".join(
    (match(f"m{n}", "a", begins, ends) + f'[[rights]]\nmatches = ["m{n}"]\n' if CONTROL else f'[[rights]]\nfeeds = ["a"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n')
    + 'to = ["oslo", "tv2"]\n'
    for n, (begins, ends) in enumerate(spans)
)
oslo, tv2 = Sink(6000), Sink(6001)
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?mode=listener", "udp://127.0.0.1:6001"])
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, feeds.a.outputs = "udp://127.0.0.1:6000?late=1s" }}
hub = {{ status.listen = 7084, feeds.a.outputs = "srt://127.0.0.1:9000?site=tv2" }}
[[rights]]
feeds = ["a"]
to = ["hub"]
{rights}""")))
await_start()
feeds.play()
until(spans[-1][1] + 3)
lasts = [[max(set(feeds.shown(sink)) & feeds.between("a", begins, ends + 1), default=None) for sink in (oslo, tv2)] for begins, ends in spans]
given(all(map(all, lasts)), "the sites did not play")
sooner = [own[1] - takers[1] for own, takers in lasts]
verdict(not any(sooner), f"the taker stopped {sooner} frames before Oslo")
