#!/usr/bin/env python3
"""Oslo enrols by a code, and `apply` certifies its own key and ends the first. As under the package, it may not replace its key file. Its own
statements are still signed by the first key, of which the broadcaster has a copy in every backup of the plan's folder from before.
Right outcome: that copy does not give Oslo's key for statements.
With the argument `control`, the node may replace its key file."""
import os
import shutil

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, done, file, start
from tests.rig.loopback.plans import ONE_SITE

deploy(ONE_SITE)
shutil.move("hosts/oslo", "backup")
start("source", "relay")
await_start()
done("apply", "desk/cup.toml")
words = done("invite", "desk/cup.toml", "oslo").split()
done("enrol", *words[words.index("oslo") + 1 :][:2], "-o", "hosts/oslo")
if not CONTROL:
    os.rename("hosts/oslo/node.key", "hosts/oslo/fixed.key")
    os.symlink("fixed.key", "hosts/oslo/node.key")
start("oslo")
await_start()
done("apply", "desk/cup.toml")
own, copy = (done("statement", node, "--public-key") for node in (file("oslo"), "backup/node.toml"))
verdict(own != copy, f"Oslo signs with {own}, and the broadcaster's old copy with {copy}")
