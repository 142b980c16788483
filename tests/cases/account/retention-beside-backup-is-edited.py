#!/usr/bin/env python3
"""A plan says `keep_records = "2 d"`. The source is replaced, its record is restored as the manual says, and it plays on that day. When the day
is old enough the source deletes its own part of it, and the restored part stays. The record then counts as edited: `report` fails, and no
statement is signed, until the next midnight or restart.
Right outcome: what is left stays sealed.
With the argument `control`, the plan keeps records for 30 days."""
import os
import shutil
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import deploy, file, log, run, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.native import build
from tests.rig.threads import comes_about
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

record = Path("hosts/source/node.state/as-run")
feed, clock = looped(100, 25, 200), WrongClock(Path("clock").absolute(), build("clock"))
clock.boot(true_oscillator_ns(), 0, int((43200 - time.time() % 86400) * 1e9))
os.environ.update(clock.environment)
hosts = deploy(plan(top=f'keep_records = "{30 if CONTROL else 2} d"'))
start(*hosts)
encode(feed)
await_given("oslo played", lambda: log("oslo", "playing"))
await_given("the source keeps a record", lambda: list(record.glob("*.jsonl")))
stop("source")
shutil.copytree(record, "backup")
shutil.rmtree(record.parent)
shutil.copytree("backup", record / "restored")
start("source")
await_given("the new source keeps a record", lambda: list(record.glob("*.jsonl")))
stop("oslo", "rome", "relay", "source")

clock.change(step_ms=3 * 86400e3)
start(*hosts)
comes_about(lambda: log("source", "record_expired"), 40)
code = run("report", file("source"))[0]
signed, said = run_in_one_line("statement", file("source"), "--site", "oslo", "--out", "oslo.json")
verdict(code == signed == 0, f"report exited with {code}, and statement with {signed}: {said[:500]}")
