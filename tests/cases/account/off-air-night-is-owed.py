#!/usr/bin/env python3
"""After a match the encoder goes on with a slate. The operator says `off-air`, waits, and shuts the source and the edge down for the night, here 25 s.
The relay stays up. In the morning both are started, and `on-air` is given for the next match.
Right outcome: time off air is not owed, so the night is not in the site's unrecorded seconds.
With the argument `control`, the encoder stops before the source does."""
import csv, io, subprocess, time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import in_background
from tests.rig.ts import frames

feed = frames(clip(36))
rig = Chain()
play(feed[:300], udp())
in_background(play, feed[300:330 if CONTROL else 600], udp())
sh(f"'{BIN}' off-air source.toml")
time.sleep(7)
for role in ("edge", "source"):
    rig.nodes[role].terminate()
    rig.nodes[role].wait()
time.sleep(25)
rig.start("source")
rig.start("edge")
time.sleep(5)
sh(f"'{BIN}' on-air source.toml")
play(feed[600:], udp())
sh(f"'{BIN}' off-air source.toml")
time.sleep(24)
done = subprocess.run([BIN, "report", "source.toml"], capture_output=True, text=True)
row = next(csv.DictReader(io.StringIO(done.stdout)))
if VERBOSE:
    rig.show(30)
    print(sh("grep -h '\"node\":\"source\"' source.state/as-run/*.jsonl | cut -c1-330").decode())
verdict(float(row["unrecorded_seconds"]) < 8 and int(row["frames_missed"]) < 60,
        f"played {row['frames_played']}, missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, {row['record']}; {done.stderr.strip()}")
