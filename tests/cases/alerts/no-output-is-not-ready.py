#!/usr/bin/env python3
"""Four edges have a right to the next match. One has an output for it, one a channel, one only viewers, and one nothing, so it would deliver no frame.
Right outcome: only the last is not ready. With the argument `control`, that one has an output too."""
import json
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.desk import date, deploy, start
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.sandbox import sh


def readiness() -> dict[str, str]:
    sites = json.loads(sh("curl -sf --max-time 5 127.0.0.1:7080/status.json || echo {}")).get("sites", [])
    return {site["name"]: site["next_match"]["readiness"] for site in sites if "next_match" in site}


start(*deploy(ONE_SITE + f"""rome = {{ channel.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }}
lima = {{ viewers = {{ listen = "127.0.0.1:8080", open = true }}, status.listen = 7084 }}
bare = {{ status.listen = 7085 {', feeds.final.outputs = "udp://127.0.0.1:6002"' * CONTROL} }}
[matches]
cup-final = {{ feeds = ["final"], from = {date(time.time() + 1800)} }}
[[rights]]
matches = ["cup-final"]
to = "*"
"""))
await_given("the edges with a way out were ready", lambda: [readiness().get(site) for site in ("oslo", "rome", "lima")] == ["ready"] * 3)
await_given("the last edge had checked in", lambda: readiness().get("bare") in ("ready", "not_ready"))
seen = readiness()
verdict(seen["bare"] == ("ready" if CONTROL else "not_ready"), f"the sites are {seen}")
