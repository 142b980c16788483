#!/usr/bin/env python3
"""One desk removes the taker tv2. A second desk copies that plan, and later sells to a new taker of the same name. Its folder still knows the
removed taker's secret, so the removed taker's receiver is let in again with its old passphrase.
Right outcome: the old passphrase gets nothing.
With `control` the first desk adds the new taker."""
import shutil
import time

from hubs_kit import await_hubs, thin_feed
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page

feed = thin_feed(50)
WITHOUT = HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[[rights]]
feeds = "world"
to = "rai"
[takers]
rai = { via = "hub-1" }
"""
WITH = WITHOUT.replace('to = "rai"', 'to = ["rai", "tv2"]') + 'tv2 = { via = "hub-1" }\n'
desk.start(*desk.deploy(WITH))
encode(feed, 5000)
await_hubs("hub-1")
desk.done("apply", "desk/cup.toml")
shutil.copytree("desk", "second")
url = url_on_page("tv2", "hub-1")
first, _ = call(url, 6000)
await_given("tv2 plays", lambda: first.data)
desk.apply(WITHOUT)
folder = "desk" if CONTROL else "second"
desk.write(WITH, folder)
if desk.run("apply", f"{folder}/cup.toml")[0]:
    desk.done_at_once("apply", f"{folder}/cup.toml", "--force")
removed, _ = call(url, 6001, again=True)
time.sleep(8)
verdict(not removed.data, f"the removed taker's passphrase got {len(removed.data)} bytes")
