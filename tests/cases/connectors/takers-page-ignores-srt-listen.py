#!/usr/bin/env python3
"""A hub has one address for the set, and listens for takers on another, by `srt_listen`. The taker's page gives the first, where nothing listens.
Right outcome: a receiver that calls the URL on its page gets the feed, or `plan` refuses or warns. With `control` both addresses are the same."""
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page

plan = HUBS.replace("9001", f'"127.0.0.{1 if CONTROL else 2}:9001"') + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[takers]
tv2 = { via = "hub-2" }
"""
desk.write(plan)
code, said = desk.run("plan", "desk/cup.toml")
if code or "srt_listen" in said:
    verdict(True, "plan objects")
desk.start(*desk.deploy(plan))
encode_clip(20, 5000)
await_given("the hub listens", lambda: has_logged("hub-2", "listening on"))
sink, _ = call(url := url_on_page("tv2", "hub-2"), 6000, again=True)
time.sleep(10)
verdict(sink.data, f"the page says {url.partition('?')[0]}, and the receiver got {len(sink.data)} bytes")
