#!/usr/bin/env python3
"""The API's key runs out after its 90 days. The API is then dropped from the plan, which revokes that key. It never asks the servers again, so
it goes on giving reports, signing statements and making tokens.
Right outcome: it refuses every call.
With the argument `control`, the key has not run out."""
import os
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import api
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import await_start, deploy, done, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.native import build
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

feed, clock = looped(60, 25, 200), WrongClock(Path("clock").absolute(), build("clock"))
clock.boot(true_oscillator_ns(), 0, 0)
os.environ.update(clock.environment)
start(*deploy(plan(top='operators = ["api"]')))
await_start()
encode(feed)
done("apply", "desk/cup.toml")
api.configure()
api.serve()
boss = api.token("boss", "administrator", "--for", "366d")
await_given("there is a report", lambda: api.call(boss, "report?site=oslo")[0] == 200)

clock.change(step_ms=(80 if CONTROL else 91) * 86400e3)
write(plan())
done("apply", "desk/cup.toml")
time.sleep(10)
got = {path: api.call(boss, path)[0] for path in ("report", "statement?site=oslo")}
got["tokens"] = api.call(boss, "tokens", {"name": "another", "role": "administrator"})[0]
verdict(200 not in got.values(), f"10 s after the revocation, the API answered {got}")
