#!/usr/bin/env python3
"""An encoder stutters: five times it makes no pictures for 0.9 s, with 0.1 s of pictures between. No host or line fails.
Right outcome: the report shows that time as no input. It is not unrecorded, which means that the site was down.
With the argument `control`, there are 0.5 s of pictures between the pauses."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames, packets, recount

PAUSE, BETWEEN = 27, 15 if CONTROL else 3
stream, feed = [], frames(clip(22, audio="-an"))
for index, (t, data) in enumerate(feed):
    pause, within = divmod(index - 182, PAUSE + BETWEEN)
    if not (0 <= pause < 5 and within < PAUSE):
        stream.append((t, packets(data)))
# The muxer's counters run on, since nothing is lost after it.
whole, feed = recount([p for _, ps in stream for p in ps]), []
for t, ps in stream:
    feed.append((t, whole[:188 * len(ps)]))
    whole = whole[188 * len(ps):]
rig = Chain()
begins = time.time()
play(feed, udp())
time.sleep(24)
date = lambda moment: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))
row = json.loads(sh(f"'{BIN}' report source.toml --json --from {date(begins + 5)} --to {date(begins + 19)}"))["sites"][0]
verdict(row["unrecorded_seconds"] < 0.5 and row["spoiled_seconds"] > 3.5,
        f"the encoder paused for 4.5 s in all; the report has no input {row['no_input_seconds']} s, {len(row['gaps'])} gaps, "
        f"spoiled {row['spoiled_seconds']} s, missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s")
