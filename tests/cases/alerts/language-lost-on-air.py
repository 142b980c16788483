#!/usr/bin/env python3
"""An encoder with English and Spanish sound is replaced on air by one with English alone.
Right outcome: the source lists each PID with its codec, language and rate, and then warns of the one that has gone."""
import json

from tests.rig.case import verdict
from tests.rig.loopback.api import await_that
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import await_start, host, log, run, server_keys, start
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames


def status():
    return json.loads(run("status", "source.toml", "--json")[1])


def streams():
    return [(one["pid"], one["codec"], one["language"]) for one in status()["input"]["streams"] if one["kbps"] > 0]


english = "-map 0:v -map 1:a -c:a:0 aac -metadata:s:a:0 language=eng"
both = frames(clip(12, audio=f"{english} -map 1:a -c:a:1 ac3 -metadata:s:a:1 language=spa"))
alone = frames(clip(20, audio=english))
host("source", "source", f'input = "udp://127.0.0.1:5000"\n{server_keys(7000)}')
start("source")
await_start()
sent = encode(both)
await_that("all three were listed", lambda: streams() == [(256, "H.264", None), (257, "AAC", "eng"), (258, "AC-3", "spa")])
await_that("the first encoder ended", lambda: len(sent) == len(both))
encode(alone)
await_that("the wall warned", lambda: "source: the input has lost PID 258 (AC-3, spa)" in [alarm["text"] for alarm in status()["alarms"]])
levels = [line["level"] for line in log("source", "streams_changed")]
verdict(levels == ["info", "warning"], f"the log has the first list and the change as {levels}")
