#!/usr/bin/env python3
"""The source's record is backed up on air with the manual's `tar`, over a slow line, and midnight UTC passes meanwhile. `tar` listed the
folder before the new day's file began, and reads `head.seal` after. The source's disk is lost, and the backup is restored as the manual says.
The record then counts as edited, for good: `report` fails, and no statement is signed. With the argument `restart`, it is noon, and
the source is restarted during the copy.
Right outcome: an untouched backup is never `edited`, and a statement is signed.
With the argument `control`, the copy has ended before that."""
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import deploy, file, log, run, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.sandbox import spawn
from tests.rig.native import build
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

RESTART = "restart" in sys.argv
record = Path("hosts/source/node.state/as-run")
feed, clock, moment = looped(70, 25, 200), WrongClock(Path("clock").absolute(), build("clock")), time.time() + 20
clock.boot(true_oscillator_ns(), 0, int((43200 * RESTART - moment % 86400) * 1e9))
os.environ.update(clock.environment)
start(*deploy(ONE_SITE))
encode(feed)
await_given("oslo played", lambda: log("oslo", "playing"))
until(moment - 4)

# The line is a full pipe, so tar waits at its first write. With -b 1 that comes as early as in a record of a real size.
line, tars_end = os.pipe()
os.write(tars_end, bytes(65536))
tar = spawn(["tar", "-b", "1", "-c", "-C", str(record), "."], stdout=tars_end)
os.close(tars_end)
read_all = os.fdopen(line, "rb").read
backup = read_all() if CONTROL else b""
until(moment)
if RESTART:
    stop("source")
    start("source")
await_given("the source began another file", lambda: len(list(record.glob("*.jsonl"))) > 1)
backup = (backup or read_all())[65536:]
given(tar.wait() < 2, "tar failed")

stop("source")
shutil.rmtree(record.parent)
(record / "restored").mkdir(parents=True)
subprocess.run(["tar", "-xm", "-C", record / "restored"], input=backup, check=True)
start("source")
await_given("the new source keeps a record", lambda: list(record.glob("*.jsonl")))
code, said = run("report", file("source"), "--json")
report = json.JSONDecoder().raw_decode(said[said.index("{\n"):])[0]
signed, words = run("statement", file("source"), "--site", "oslo", "--out", "oslo.json")
verdict(code == signed == 0, f"tar exited with {tar.returncode}; report with {code}, and the record is {report['record']}; statement said: {' '.join(words.split())[:400]}")
