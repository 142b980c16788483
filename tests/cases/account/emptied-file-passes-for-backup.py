#!/usr/bin/env python3
"""A site is down for 5 s. The source is then restarted, so its record has a later file. Somebody without a key moves the first file and its seal
into a folder below the record, and empties that file. No backup can look so: a file that another follows was closed before that other began.
Right outcome: the record is `edited`, and no statement is signed. In `control` the file is emptied where it lies."""
import json
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import deploy, file, log, run, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE

record, feed = Path("hosts/source/node.state/as-run"), looped(60, 25, 200)
start(*deploy(ONE_SITE))
encode(feed)
await_given("oslo played", lambda: log("oslo", "playing"))
time.sleep(3)
stop("oslo")
time.sleep(5)
start("oslo")
time.sleep(14)
stop("source")
first, = record.glob("*.jsonl")
start("source")
time.sleep(12)
stop("oslo", "source")


def look():
    said = run("report", file("source"), "--json")[1]
    return json.JSONDecoder().raw_decode(said[said.index("{\n"):])[0]["record"]


before = look()
first.write_bytes(b"")
if not CONTROL:
    (record / "old").mkdir()
    for path in list(record.glob(first.stem + ".*")):
        path.rename(record / "old" / path.name)
after = look()
code, words = run("statement", file("source"), "--site", "oslo", "--out", "oslo.json")
verdict(after == "edited" and code != 0, f"the record was {before}, and is {after}; statement exited with {code}: {' '.join(words.split())[:200]}")
