#!/usr/bin/env python3
"""A source is cut off, and its own encoder runs on. The other source carries the match to its end, its encoder stops, and the feed is
off air for 25 s. Then the first source is back, for the next match. No site fails.
Right outcome: the break, in which the feed was off air for every site, is charged to none.
With the argument `control`, the cut-off source's encoder stops with the match too."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import firewall
from tests.rig.ts import frames

feed, sinks = frames(clip(62)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(TWO_SOURCES + f'[matches.early]\nfeeds = ["final"]\nfrom = {date(zero + 5)}\nuntil = {date(zero + 20)}\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero + 50)}\nuntil = {date(zero + 60)}\n')
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
matches = [(t, data) for t, data in feed if not 21 < t < 48]
until(zero)
encode(matches, 5000)
encode(matches if CONTROL else feed, 5001)
until(zero + 13)
firewall("udp dport 7003 drop", "udp sport 7003 drop")
until(zero + 45)
span = "--from", date(zero + 10), "--to", date(zero + 58)
firewall()
until(zero + 75)
row = report("source", *span)["oslo"]
verdict(row["unrecorded_seconds"] < 3, f"oslo, which never failed, played {row['frames_played']} frames and has {row['unrecorded_seconds']} s unrecorded")
