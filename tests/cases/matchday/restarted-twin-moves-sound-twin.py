#!/usr/bin/env python3
"""Oslo's twins carry a match whose encoder stops. One twin restarts, and the operator switches the site to the studio. The other twin has no fault at all.
Right outcome: that one's viewers get every picture of the studio, and its RTP numbers run on, also at a paced output with small datagrams.
The restarted twin takes its numbers. With the argument `control`, no twin restarts."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, order, start, stop, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import follow

URL = '"rtp://127.0.0.1:6000?late=1s"'
feeds = Feeds(55, "a", "studio", kbps=300, groups={"a": 60, "studio": 60})
zero = int(time.time()) + 12
twins = TWINS.replace(URL, f'[{URL}, "rtp://127.0.0.1:6004?late=1s&pace=1&pkt_size=752"]')
start(*deploy(feeds.plan(twins + match("final", "a", zero, zero + 200))))
await_start()
sound, restarted, small = Sink(6000), Sink(6002), Sink(6004)
feeds.play()
segments = follow(8080)
until(zero + 10)
firewall("udp dport 5000 drop")
until(zero + 13)
if not CONTROL:
    stop("oslo-2")
    start("oslo-2")
order("switch", "studio", "oslo", "--at", date(zero + 22))
until(zero + 38)
first = [picture for picture in feeds.shown(sound) if picture[0] == "studio"][:200]
given(len(first) == 200 and first[0] in feeds.shown(restarted), "the twins did not cut to the studio together")
lacking = set(first) - {picture for body in list(segments.values()) for picture in feeds.within(body)}
one, other = ({picture: each[2:4] for each in datagrams(sink) for picture in feeds.within(each[12:])} for sink in (sound, restarted))
apart = sum(one[picture] != other.get(picture, one[picture]) for picture in first)
leaps = [step for step in rtp_leaps(small) if not 0 < step < 100]
verdict(
    not lacking and not leaps and not apart,
    f"the sound twin's viewers lack {len(lacking)} pictures, and its small datagrams' numbers leap by {leaps}; "
    f"the restarted twin sent {apart} frames under other numbers, and leapt by {rtp_leaps(restarted)}",
)
