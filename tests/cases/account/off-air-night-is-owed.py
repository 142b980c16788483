#!/usr/bin/env python3
"""After a match the encoder goes on with a slate. The operator says `off-air`, waits, and shuts the source and the edge down for the night, here 25 s.
The relay stays up. In the morning both are started, and `on-air` is given for the next match.
Right outcome: time off air is not owed, so the night is not in the site's unrecorded seconds.
With the argument `control`, the encoder stops before the source does."""
import sys
sys.dont_write_bytecode = True
import csv, io
from rig import *
CONTROL = sys.argv[1:] == ["control"]
feed = frames(clip(36))
rig = Rig()
play(feed[:300], udp())
threading.Thread(target=play, args=(feed[300:330 if CONTROL else 600], udp()), daemon=True).start()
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
done = sp.run([BIN, "report", "source.toml"], capture_output=True, text=True)
row = next(csv.DictReader(io.StringIO(done.stdout)))
if VERBOSE:
    rig.show(30)
    print(sh("grep -h '\"node\":\"source\"' source.state/as-run/*.jsonl | cut -c1-330").decode())
verdict(float(row["unrecorded_seconds"]) < 8 and int(row["frames_missed"]) < 60,
        f"played {row['frames_played']}, missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, {row['record']}; {done.stderr.strip()}")
