#!/usr/bin/env python3
"""A source runs through two matches on one day. Its disk is snapshotted after the first, and its record is backed up, by the manual's command,
after the second. The host then comes back with the old snapshot. The operator restores by the manual's command, and the routine backup runs again.
Right outcome: the second match is in the restored record, and still in the backup.
With the argument `control`, the host comes back with an empty disk."""
import csv, glob, io, shutil, subprocess, time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

# From docs/operations.md, "Backup and restore".
BACK_UP, RESTORE = "cp -a source.state/as-run BACKUP/$(date +%s)", "cp -a BACKUP/* source.state/as-run/"


def report(*what):
    done = subprocess.run([BIN, "report", *what], capture_output=True, text=True)
    rows = list(csv.DictReader(io.StringIO(done.stdout)))
    if VERBOSE:
        print(done.stdout, done.stderr)
    return (int(rows[0]["frames_played"]), rows[0]["record"], done.returncode) if rows else (0, "no report", done.returncode)


feed = frames(clip(30))
rig = Chain()
play(feed[:300], udp())
time.sleep(5)
sh("mkdir BACKUP snapshot; cp -a source.state/as-run snapshot/")
play(feed[300:], udp())
sh(f"'{BIN}' off-air source.toml")
time.sleep(20)
sh(BACK_UP)
saved = report(*glob.glob("BACKUP/*"), "--key", "source.key")
for node in rig.nodes.values():
    node.terminate()
    node.wait()
shutil.rmtree("source.state/as-run")
if not CONTROL:
    sh("cp -a snapshot/as-run source.state/")
subprocess.run(RESTORE, shell=True)
for role in rig.nodes:
    rig.start(role)
time.sleep(5)
restored = report("source.toml")
subprocess.run(BACK_UP, shell=True)
again = report(*glob.glob("BACKUP/*"), "--key", "source.key")
verdict(saved[0] > 800 and saved == restored == again,
        f"frames played, record, exit: the backup {saved}; the node after the restore {restored}; the backup after the next backup {again}")
