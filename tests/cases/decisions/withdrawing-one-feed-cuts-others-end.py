#!/usr/bin/env python3
"""Oslo and rome have a right to a match on two feeds, at a latency of 3 s. One of the feeds is withdrawn from rome. The match then ends at its planned time.
Right outcome: rome keeps the other feed for the match's times, and so gets the match's last frames as oslo does.
With the argument `control`, nothing is withdrawn."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, log, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.ts import frames

feed = frames(clip(50))
end = int(time.time()) + 32
start(*deploy('latency = "3 s"\n' + TWO_SITES + '[feeds.low]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
              f'[matches.derby]\nfeeds = ["final", "low"]\nfrom = {date(end - 600)}\nuntil = {date(end)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo", "rome"]\n'))
await_start()
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000, 5001)
playing(oslo, rome)
if not CONTROL:
    done("withdraw", KEY, file("source"), "low", "rome")
if time.time() > end - 8:
    cannot_judge("the start took too long")
until(end + 6)
(of_oslo, owed), (of_rome, _) = (got(sent, sink.data, end - 6, end - 0.1) for sink in (oslo, rome))
if of_oslo < owed - 10:
    cannot_judge(f"oslo got {of_oslo} of {owed} frames")
gaps = [gap for gap in log("rome", "gap") if gap["time"] > date(end - 6)[:-1]]
verdict(of_rome >= owed - 10, f"of the match's last {owed} frames oslo got {of_oslo} and rome {of_rome}, which logged {len(gaps)} gaps")
