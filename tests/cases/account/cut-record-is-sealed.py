#!/usr/bin/env python3
"""An edge is cut off during a match, and its line returns 40 s later, so its entries reach the source late. Somebody with no key copies the
running source's record and cuts its tail off, at the line before the edge's entries. The seal is the newest one, and says that the file is longer.
Right outcome: the report of the outage's first 10 s has the same figures, or is not `sealed`.
With the argument `control`, the copy is not cut."""
import csv, glob, io, os, shutil, signal, subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import in_background
from tests.rig.ts import frames

date = lambda moment: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))


def report(what):
    done = subprocess.run([BIN, "report", what, "--key", "source.key", "--from", date(cut - 5), "--to", date(cut + 8)], capture_output=True, text=True)
    row = next(csv.DictReader(io.StringIO(done.stdout)))
    return {**{k: row[k] for k in ("frames_played", "frames_missed", "unrecorded_seconds", "record")}, "exit": done.returncode,
            "remarks": done.stderr.strip()}


feed = frames(clip(70))
rig = Chain()
in_background(play, feed, udp())
time.sleep(10)
cut = time.time()
firewall("udp dport != { 5000, 6000 } drop")
time.sleep(43)
path, = glob.glob("source.state/as-run/*.jsonl")
length = os.path.getsize(path)
firewall()
time.sleep(19)
rig.nodes["source"].send_signal(signal.SIGSTOP)
shutil.copytree("source.state/as-run", "copy")
rig.nodes["source"].send_signal(signal.SIGCONT)
true = report("copy")
if not CONTROL:
    os.truncate("copy/" + os.path.basename(path), length)
shown = report("copy")
verdict(int(true["frames_missed"]) > 0 and (shown == true or shown["record"] != "sealed"), f"whole: {true}; afterwards: {shown}")
