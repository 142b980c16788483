#!/usr/bin/env python3
"""The source's key is renewed before a match. Afterwards the day's newest file, which holds the match, is removed with its seal, and the day's
earlier file is left. Right outcome: the report says `edited`, as only whole days may be removed.
With the argument `control`, the source is restarted instead of renewed."""
import csv, glob, io, os, subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, sh
from tests.rig.threads import later
from tests.rig.ts import frames


def report():
    done = subprocess.run([BIN, "report", "source.toml"], capture_output=True, text=True)
    row = next(csv.DictReader(io.StringIO(done.stdout)))
    return row["frames_played"], row["frames_missed"], row["unrecorded_seconds"], row["record"], done.returncode


feed = frames(clip(20))
rig = Chain()
play(feed[:150], udp())
time.sleep(6)
if CONTROL:
    rig.restart("source")
else:
    sh(f"'{BIN}' keys admit feed.admitting-key source source --replace 2>&1; '{BIN}' reload source.toml 2>&1")
time.sleep(3)
later(4, lambda: firewall("udp dport 7002 drop"))
later(8, firewall)
play(feed[150:], udp())
time.sleep(8)
for node in rig.nodes.values():
    node.terminate()
    node.wait()
whole = report()
newest = glob.glob("source.state/as-run/*.2.*.v*.*")
if not newest:
    verdict(False, "could not judge: the source began no second file")
for path in newest:
    os.remove(path)
after = report()
verdict(after[3] == "edited", f"played, missed, unrecorded, record, exit: whole {whole}; without the newest file {after}")
