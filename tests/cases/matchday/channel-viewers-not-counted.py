#!/usr/bin/env python3
"""Five viewers watch Oslo's channel as a stream.
Right outcome: the edge's and the source's metrics count five viewers, since only `~monitor/` is left out.
With the argument `control`, they watch the match's own feed at the same edge."""
import re, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, start, until
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import ask, open_url
from tests.rig.threads import in_background

feeds = Feeds(40, "a")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges.oslo]
status.listen = 7083
channel.outputs = "udp://127.0.0.1:6000"
viewers = {{ listen = "127.0.0.1:8080", open = true }}
{match("final", "a", zero, zero + 200)}""")))
await_start()
decoder, taken = Sink(6000), [0] * 5
feeds.play()


def watch(n):
    with open_url(f"http://127.0.0.1:8080/feeds/{'a' if CONTROL else 'channel'}/live.ts") as stream:
        while time.time() < zero + 16:
            taken[n] += len(stream.read(1880))


until(zero + 3)
for n in range(5):
    in_background(watch, n)
until(zero + 15)
given(min(taken) > 100_000, "the viewers got no stream")
counts = [re.findall(r"^lockstep_\w*viewers(?:\{.*\})? (\S+)", ask(port, "metrics")[1].decode(), re.M) for port in (7083, 7080)]
until(zero + 17)
given(all(counts), "no metric counts viewers")
edge, source = (max(map(float, its)) for its in counts)
verdict(edge == source == 5, f"of 5 viewers, the edge's metrics count {edge:.0f} and the source's {source:.0f}")
