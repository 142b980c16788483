#!/usr/bin/env python3
"""A plan says `keep_records = "30 d"`. The source's record has a day from last year and one from last week.
Right outcome: the first is deleted and logged, the second stays, and today's report is sealed. One from last year on says what is gone.
With the argument `control`, the plan has no
such key, and both stay."""
import json
import time
from pathlib import Path

from tests.rig.case import BIN, CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import date, deploy, file, log, start
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import comes_about, in_background

hosts = deploy(plan(top="" if CONTROL else 'keep_records = "30 d"'))
record = Path("hosts/source/node.state/as-run")
record.mkdir(parents=True)
old, recent = (record / f"{date(time.time() - days * 86400)[:10]}.v1.jsonl" for days in (365, 7))
old.touch()
recent.touch()
began = date(time.time())
start(*hosts)
in_background(play, looped(20, 25, 300), udp())
await_given("oslo played", lambda: log("oslo", "playing"))
comes_about(lambda: log("source", "record_expired"), 45)
proof = json.loads(sh(f"{BIN} report {file('source')} --json --from {began}"))["record"]
remarks = json.loads(sh(f"{BIN} report {file('source')} --json --from {date(time.time() - 400 * 86400)}"))["remarks"]
is_told = any("keep_records has deleted" in remark for remark in remarks)
verdict(is_told != CONTROL and (old.exists(), recent.exists(), proof) == (CONTROL, True, "sealed") and bool(log("source", "record_expired")) != CONTROL,
        f"last year's day exists: {old.exists()}; last week's: {recent.exists()}; the report is {proof}; the longer one remarks {remarks}")
