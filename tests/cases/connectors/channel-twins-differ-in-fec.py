#!/usr/bin/env python3
"""A site's two hosts give out its channel by RTP with `fec=1`. One is down at a cut, and shows the trouble that the manual describes. The site is then
switched to the feed that it has, as that trouble asks. Their media datagrams are alike again, but their counts now differ by a multiple of 65,536,
so their matrices lie in other places, for good.
Right outcome: edges with the same options send the same FEC datagrams. With the argument `control`, no host is down at the cut."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, datagrams
from tests.rig.loopback.desk import await_start, date, deploy, file, must, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames


PLAN = """name = "cup"
feeds.a = { sources = ["source"], input = "udp://127.0.0.1:5000" }
feeds.b = { sources = ["source"], input = "udp://127.0.0.1:5001" }
sources.source = { address = "127.0.0.1:7000", status.listen = 7080 }
relays.relay = { address = "127.0.0.1:7001", status.listen = 7081 }
edges.oslo-1 = { site = "oslo", status.listen = 7082, channel.feed = "a", channel.outputs = "rtp://127.0.0.1:6000?fec=1" }
edges.oslo-2 = { site = "oslo", status.listen = 7083, channel.feed = "a", channel.outputs = "rtp://127.0.0.1:6010?fec=1" }
[[rights]]
feeds = ["a", "b"]
to = ["oslo"]
"""


def check(control):
    feeds = [frames(clip(34, f"-c:v libx264 -preset ultrafast -g 15 -b:v {rate}", "-omit_video_pes_length 0")) for rate in ("2M", "800k")]
    start(*deploy(PLAN))
    await_start()
    sinks, zero = {port: Sink(port) for port in (6000, 6002, 6010, 6012)}, int(time.time())
    for port, feed in enumerate(feeds, 5000):
        encode(feed, port)
    until(zero + 3)
    must("switch", "desk/cup.admitting-key", file("source"), "b", "oslo", "--at", date(zero + 9))
    if not control:
        until(zero + 8)
        stop("oslo-2")
        until(zero + 12)
        start("oslo-2")
    until(zero + 16)
    must("switch", "desk/cup.admitting-key", file("source"), "b", "oslo", "--at", date(zero + 21))
    until(zero + 32)

    def alike(port):
        ours = [datagram for at, datagram in zip(sinks[port].times, datagrams(sinks[port])) if zero + 25 < at < zero + 31]
        return len(set(ours) & set(datagrams(sinks[port + 10]))), len(ours)

    media, columns = alike(6000), alike(6002)
    if media[1] < 200 or media[0] < 0.8 * media[1]:
        raise CannotJudge(f"{media[0]} of {media[1]} media datagrams are alike")
    return columns[0] > columns[1] / 2, f"after the switch, {media[0]} of {media[1]} media datagrams are alike at both hosts, and {columns[0]} of {columns[1]} of the columns' FEC"


main(check)
