#!/usr/bin/env python3
"""oslo's stated `downlink` has room for one of its two feeds, and `priority` puts the final first.
Right outcome: the final plays, and the studio's frames are missed, with the cause `gave way to other feeds`. They are not unrecorded, as oslo runs and is heard.
With the argument `control`, there is room for both, and both play."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, deploy, report_by_feed, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan

feed, sinks = looped(32, 25, 2000), [Sink(6000), Sink(6001), Sink(6002)]
start(*deploy(plan(top='priority = ["final", "studio"]',
                   oslo=f', downlink = "{9000 if CONTROL else 3300} kbps", feeds.studio.outputs = "udp://127.0.0.1:6002"',
                   rome=', takes = ["final"]', tail='[feeds.studio]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"')))
zero = int(time.time())
encode(feed, 5000, 5001)
until(zero + 53)
rows = report_by_feed("source", "--from", date(zero + 10), "--to", date(zero + 30))
final, studio = rows["oslo", "final"], rows["oslo", "studio"]
explained = studio["frames_played"] + studio["missed_by_cause"].get("gave way to other feeds", 0)
verdict(final["frames_played"] > 480 and explained > 400,
        f"of 500 frames the final played {final['frames_played']} and the studio {studio['frames_played']}, "
        f"which missed {studio['missed_by_cause'] or 'none'} and has {studio['unrecorded_seconds']} s unrecorded")
