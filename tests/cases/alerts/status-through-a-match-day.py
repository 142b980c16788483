#!/usr/bin/env python3
"""Before kick-off, one SRT taker has a receiver, one has none, one's port is taken, and one edge is never started. A taker then leaves the plan.
The source is upgraded, and the match that is on is ended. Once no relay has the feed of the coming match, the source restarts.
Right outcome: the status, its text, the metrics and a site's own status say each of these things alike, and raise no false alarm."""
import json
import os
import signal
import socket
import time

from tests.rig.case import verdict
from tests.rig.loopback.api import await_that, call, configure, require, serve, token
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import apply, date, deploy, done, file, log, run, start
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.loopback.successors import has_ended, must_upgrade, running
from tests.rig.threads import in_background


def page(path):
    return sh(f"curl -s --max-time 5 'http://127.0.0.1:7080/{path}' || true").decode()


def status(feed):
    text = page(f"status.json?feed={feed}")
    return json.loads(text) if text.startswith('{"version') else {"sites": [], "state": None, "alarms": [], "input": {}}


def readiness():
    return {site["name"]: site["next_match"]["readiness"] for site in status("late")["sites"] if "next_match" in site}


def plan(takers):
    outputs = [f"srt://:{port}?passphrase=a-secret-word&site={site}" for site, port in takers.items()]
    return f"""name = "cup"
operators = ["api"]
feeds.early = {{ sources = ["source"], input = "rtp://127.0.0.1:5000" }}
feeds.late = {{ sources = ["source"], input = "rtp://127.0.0.1:5010" }}
matches.semi = {{ feeds = ["early"], from = {date(now)}, until = {date(now + 1500)} }}
matches.final = {{ feeds = ["late"], from = {date(now + 1800)}, until = {date(now + 3600)} }}
sources.source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
relays.east = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
relays.west = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
edges.oslo = {{ feeds.early.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
edges.hub = {{ feeds.late.outputs = {json.dumps(outputs)}, status.listen = 7084 }}
edges.lima = {{}}
rights = [{{ matches = ["semi"], to = ["oslo"] }}, {{ matches = ["final"], to = {json.dumps(["hub", "lima", *takers])} }}]
"""


now = time.time()
clip = looped(200, 25, 300)
squatter = socket.socket(type=socket.SOCK_DGRAM)
squatter.bind(("0.0.0.0", 9002))
deploy(plan({"ard": 9000, "nos": 9001, "rai": 9002}))
start("source", "east", "west", "oslo", "hub")
configure()
serve()
in_background(play, clip, rtp(udp(5000)))
receiver = spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?passphrase=a-secret-word", "udp://127.0.0.1:6100"])
expected = {"hub": "ready", "ard": "ready", "nos": "not_ready", "rai": "not_ready", "lima": "not_ready"}
await_that("only the taker with a receiver was ready", lambda: readiness() == expected)
text = run("status", "--all")[1]
for words in ("3 of 5 sites are not ready for final", "lima has not been heard from", "nos@hub has no receiver", "rai@hub cannot open"):
    require(words in text, f"the status lacks {words!r}: {text}")
require('lockstep_match_site_ready{match="final",site="lima"} 0' in page("metrics"), "no metric tells of lima")
receiver.kill()
await_that("a taker whose receiver had gone was not ready", lambda: readiness().get("ard") == "not_ready")
apply(plan({"ard": 9000, "rai": 9002}))
await_that("the removed taker left the status", lambda: (text := run("status", "--feed", "late", "--all")[1]) and "rai" in text and "nos" not in text)

must_upgrade(file("source"))
await_that("the new program had framed two seconds", lambda: status("early")["input"].get("frames", 0) > 75)
require(status("early")["input"]["damaged_frames"] == 0 and not log("source", "input_damaged"), "the upgrade counted damage")

done("end", file("source"), "semi")
await_that("the ended match's feed was off air", lambda: status("early").get("headline") == "Off air")
time.sleep(3)
alarms = [alarm["text"] for alarm in status("early")["alarms"] if "off-air" in alarm["text"]]
require(not alarms, f"after `end`, with the encoder still running: {alarms}")

await_that("the relays had closed the coming match's feed",
           lambda: [node["state"] for node in status("late").get("nodes", []) if node["role"] == "relay"] == ["left", "left"], 120)
source = running("source")[0]
os.kill(source, signal.SIGKILL)
await_that("the source had gone", lambda: has_ended(source))
start("source")
await_that("the coming match's feed was off air", lambda: status("late")["state"] == "off_air")
late = status("late")
require(late["date"] and "answers" not in str(late["alarms"]), late)
lima = token("lima-desk", "site", "--site", "lima")
await_that("lima was told that its edge is down", lambda: any(row["standing_by"] is False for row in call(lima, "site-status")[1].get("feeds", [])))
verdict(readiness() == {"hub": "ready", "ard": "not_ready", "rai": "not_ready", "lima": "not_ready"},
        f"the restarted source has the coming match's feed in epoch {late['epoch']}, and its sites as {readiness()}")
