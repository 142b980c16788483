#!/usr/bin/env python3
"""Under the last release, Oslo's twins go from the studio to a match, by a right to its feed that begins 3 s before the kick-off. During the match one twin is upgraded.
The new program dates that turn 5 s after the right's start, and so does not know the turn that it is handed.
Right outcome: an upgrade "loses and repeats nothing" on RTP, and "sequence numbers run on, alike at twins".
With the argument `control`, the right begins 6 s before the kick-off."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, file, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.successors import must_upgrade

NEW, case.BIN = case.BIN, other_program("LAST", "commit 4bfc606f")
feeds = Feeds(45, "a", "studio")
zero = int(time.time()) + 12
start(*deploy(feeds.plan(TWINS.replace("channel.outputs", 'channel.feed = "studio", channel.outputs') + match("final", "a", zero, zero + 500) + f"""[[rights]]
feeds = "studio"
to = "oslo"
[[rights]]
feeds = "a"
to = "oslo"
from = {date(zero - (6 if CONTROL else 3))}
""")))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + 8)
case.BIN = NEW
must_upgrade(file("oslo-1"))
until(zero + 22)
later = feeds.between("a", zero + 13, zero + 20)
one, other = ({picture: each[2:4] for each in datagrams(decoder) for picture in feeds.within(each[12:]) if picture in later} for decoder in decoders)
given(one and other, "the twins did not play the match")
apart, leaps = sum(other.get(picture, number) != number for picture, number in one.items()), rtp_leaps(decoders[0])
verdict(not apart and all(abs(leap) < 50 for leap in leaps),
        f"the upgraded twin's RTP numbers leapt by {leaps}; the twins then numbered {apart} of {len(one)} frames differently; it played {feeds.told(feeds.shown(decoders[0]), zero)}")
