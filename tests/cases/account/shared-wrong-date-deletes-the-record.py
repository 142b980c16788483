#!/usr/bin/env python3
"""A plan says `keep_records = "30 d"`. The source and the only relay share a machine, which starts two months ahead while the sites are off.
Each takes the other for most of its peers, and the source deletes yesterday.
Right outcome: one machine's wrong date deletes nothing. In `control` the date is right."""
import os
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import date, deploy, file, log, nodes, report, run, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.native import build
from tests.rig.threads import comes_about
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

DAY_MS = 86400e3
feed, clock, own = looped(90, 25, 200), *(WrongClock(Path(name).absolute(), build("clock")) for name in ("clock", "own"))
clock.boot(true_oscillator_ns(), 0, -86400 * 10**9)
own.boot(true_oscillator_ns(), 0, 0 if CONTROL else 60 * 86400 * 10**9)
os.environ.update(clock.environment)
hosts = deploy(plan(top='keep_records = "30 d"'))
start(*hosts)
encode(feed)
await_given("oslo played", lambda: log("oslo", "playing"))
time.sleep(8)
stop("oslo", "rome", "relay", "source")
yesterday = "--to", date(time.time() - 86400 + 5)
before = report("source", *yesterday)["oslo"]["frames_played"]

clock.change(step_ms=DAY_MS)
nodes["relay"] = spawn_node("relay", file("relay"), ["env", "WRONG_CLOCK=" + own.environment["WRONG_CLOCK"]])
nodes["source"] = spawn_node("source", file("source"), ["env", "WRONG_CLOCK=" + own.environment["WRONG_CLOCK"]])
comes_about(lambda: log("source", "record_expired"), 40)
code, said = run("report", file("source"), *yesterday)
after = report("source", *yesterday)["oslo"]["frames_played"] if code == 0 else said.strip()
told = [line["message"] for line in log("source") if "date" in line["event"] or line["event"] == "record_expired"]
days = sorted({path.name[:10] for path in Path("hosts/source/node.state/as-run").glob("*.jsonl")})
verdict(code == 0 and after >= before, f"yesterday's played frames: {before}, then {after}; today is {date(time.time())[:10]}, the record has {days}; the source logged {told}")
