#!/usr/bin/env python3
"""A plan says `keep_records = "2 d"`. Oslo plays the semi-final, and four days later the final. The source has then deleted the first day.
Oslo's statement of "every match that has begun" is signed, final and sealed, with a total. It lacks the semi-final, which the plan still has,
and says nothing of it or of the deletion. Nor does `report --all-matches --json`.
Right outcome: both have the semi-final, or say that a day was deleted.
With the argument `control`, the plan keeps records for 30 days."""
import json
import os
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import date, deploy, done, file, log, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.native import build
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

LATER = 4 * 86400
feed, clock, now = looped(90, 25, 200), WrongClock(Path("clock").absolute(), build("clock")), time.time()
clock.boot(true_oscillator_ns(), 0, 0)
os.environ.update(clock.environment)
hosts = deploy(plan(top=f'keep_records = "{30 if CONTROL else 2} d"', tail=f"""[matches]
semi = {{ feeds = ["final"], from = {date(now + 8)}, until = {date(now + 14)} }}
last = {{ feeds = ["final"], from = {date(now + LATER + 28)}, until = {date(now + LATER + 34)} }}
[[rights]]
matches = ["semi", "last"]
to = ["oslo", "rome"]"""))
start(*hosts)
encode(feed)
until(now + 19)
stop("oslo", "rome", "relay", "source")
clock.change(step_ms=LATER * 1e3)
start(*hosts)
until(now + 60)
given(CONTROL or log("source", "record_expired"), "nothing was deleted")

done("statement", file("source"), "--site", "oslo", "--out", "oslo.json")
text, reported = Path("oslo.json").read_text(), sh(f"{case.BIN} report {file('source')} --all-matches --json").decode()
statement = json.loads(text)
tells = [any(word in each for word in ("semi", "keep_records")) for each in (text, reported)]
rows = [(match["match"], match["record"], match["remarks"]) for match in statement["matches"]]
verdict(all(tells), f"the statement (final: {statement['final']}) totals {statement['total']['played_seconds']} s of {rows}; it and the report tell of the rest: {tells}")
