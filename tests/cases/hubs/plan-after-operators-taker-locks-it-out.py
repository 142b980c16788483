#!/usr/bin/env python3
"""An operator adds the taker tv2 by `apply`, which writes no page without the admitting key. The owner copies the plan and runs `plan`, which exits 0,
writes tv2's page and warns of nothing. The hub refuses the passphrase on that page. In 0.5.0 it was the right one.
Right outcome: the page lets tv2 in, or `plan` says that it may not.
With `control` the owner's desk applies the plan itself."""
import shutil
import time

from hubs_kit import await_hubs, has_logged, thin_feed
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page

feed = thin_feed(40)
PLAN = 'operators = ["ann"]\n' + HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[takers]
rai = { via = "hub-1" }
"""
LATER = PLAN + 'tv2 = { via = "hub-1" }\n'
desk.start(*desk.deploy(PLAN))
encode(feed, 5000)
await_hubs("hub-1")
desk.done("apply", "desk/cup.toml")
folder = "desk" if CONTROL else "ann"
desk.write(LATER, folder)
if not CONTROL:
    for name in "ann.operator-key", "cup.admitted":
        shutil.copy(f"desk/{name}", folder)
desk.done_at_once("apply", f"{folder}/cup.toml")
desk.write(LATER)
said = desk.done_at_once("plan", "desk/cup.toml")
tv2, _ = call(url_on_page("tv2", "hub-1"), 6000, again=True)
time.sleep(8)
verdict(tv2.data or "passphrase" in said, f"tv2 got {len(tv2.data)} bytes, and the hub logged {has_logged('hub-1', 'passphrase')} refusals; `plan` said: {said[:400]}")
