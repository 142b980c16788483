#!/usr/bin/env python3
"""rome has the right to two matches, 30 s apart, and the encoder runs on between them. rome's host is paused from 3 s before the end of the
first until 3 s into the second.
Right outcome: the report charges rome for the time that it was owed, about 12 s with the right's early start, and not for the break.
With the argument `control`, the host is killed and restarted instead."""
import signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import date, install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.ts import frames

FPS = 30
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(58))
zero = int(time.time())
write(TWO_SITES + f"""\
[matches]
first = {{ feeds = ["final"], from = {date(zero + 6)}, until = {date(zero + 16)} }}
second = {{ feeds = ["final"], from = {date(zero + 46)}, until = {date(zero + 56)} }}
[[rights]]
matches = ["first", "second"]
to = "*"
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
until(zero + 13)
nodes["rome"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
until(zero + 49)
start("rome") if CONTROL else nodes["rome"].send_signal(signal.SIGCONT)
until(zero + 58 + 24)
rows = report("source")
lacked = lacks(sent, rome, zero, zero + 58) - lacks(sent, oslo, zero, zero + 58)
missed = rows["rome"]["frames_missed"]
verdict(missed <= lacked + 2 * FPS, f"rome's decoder got {lacked} frames fewer than oslo's, which has the same rights; the report says that it missed "
        f"{missed}: {rows['rome']['missed_by_cause']}")
