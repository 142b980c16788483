#!/usr/bin/env python3
"""After a match the source is stopped and its record is saved. Its disk is replaced, and the source is started, empty. The operator then copies
the saved files back into as-run/, on the same day, while the source runs. Another match follows.
Right outcome: the restored record stays whole, so the first match's report is as it was.
With the argument `control`, the files are copied back before the source is started."""
import csv, io, shutil, subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

feed = frames(clip(32))
rig = Chain()
play(feed, udp())
sh(f"'{BIN}' off-air source.toml")
time.sleep(6)
rig.nodes["source"].terminate()
rig.nodes["source"].wait()
ended = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def report():
    done = subprocess.run([BIN, "report", "source.toml", "--to", ended], capture_output=True, text=True)
    rows = list(csv.DictReader(io.StringIO(done.stdout)))
    return (int(rows[0]["frames_played"]), rows[0]["record"], done.returncode) if rows else (0, "no report", done.returncode)


def restore():
    shutil.copytree("saved", "source.state/as-run", dirs_exist_ok=True)


before = report()
shutil.copytree("source.state/as-run", "saved")
shutil.rmtree("source.state")
if CONTROL:
    restore()
rig.start("source")
time.sleep(7)
if not CONTROL:
    restore()
restored = report()
play(feed[:12 * 30], udp())
time.sleep(5)
after = report()
verdict(before[0] > 600 and after == before,
        "the first match had %d frames played, %s, exit %d; " % before + "just after the restore %d, %s, exit %d; " % restored
        + "17 s later %d, %s, exit %d" % after)
