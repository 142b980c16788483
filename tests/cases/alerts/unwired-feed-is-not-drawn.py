#!/usr/bin/env python3
"""Oslo has a right to two feeds, and its local.toml wires up one. Later it wires up the other.
Right outcome: until then it does not draw that feed, and raises no alarm for it; then it plays it.
With the argument `control`, it has both outputs from the start."""
import json
from pathlib import Path

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import deploy, done, file, log, start
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import TWO_FEEDS
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import comes_about, in_background

LOCAL = 'allow_plan_outputs = false\nfeeds.a.outputs = "udp://127.0.0.1:6010"\n'
BOTH = LOCAL + 'feeds.b.outputs = "udp://127.0.0.1:6011"\n'


def plays(edge, feed):
    return any(event.get("feed") == feed for event in log(edge, "playing"))


def oslo_on_wall():
    status = json.loads(sh("curl -sf --max-time 5 127.0.0.1:7080/status.json?feed=b || echo {}"))
    return [(alarm["severity"], alarm["text"]) for alarm in status.get("alarms", []) if "oslo" in alarm["nodes"]]


hosts = deploy(TWO_FEEDS.replace('to = ["rome"]', 'to = ["rome", "oslo"]'))
Path("hosts/oslo/local.toml").write_text(BOTH if CONTROL else LOCAL)
feed = looped(60, 25, 300)
start(*hosts)
for port in 5000, 5001:
    in_background(play, feed, udp(port))
await_given("the wired feeds played", lambda: plays("oslo", "a") and plays("rome", "b"))
is_quiet = CONTROL or comes_about(lambda: oslo_on_wall() == [("info", "oslo has no output of this feed, and so does not draw it")], 20)
seen, drew = oslo_on_wall(), plays("oslo", "b")
Path("hosts/oslo/local.toml").write_text(BOTH)
done("reload", file("oslo"))
verdict(is_quiet and (CONTROL or not drew) and comes_about(lambda: plays("oslo", "b"), 20),
        f"before it was wired, it drew the feed: {drew}, and the wall said {seen}; afterwards it played: {plays('oslo', 'b')}")
