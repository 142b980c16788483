#!/usr/bin/env python3
"""As under the package, oslo's state folder is a link to the only folder that the node may write in, and its file lists that folder in `allow_paths`. An applied plan adds a recording there,
where docs/security.md says to keep recordings. Right outcome: the plan is taken, and the recording grows. With the argument `control`, the state folder is elsewhere."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import install, must, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR
from tests.rig.loopback.sandbox import DIR

PLAN = VENUE_WITH_OPERATOR
HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
os.makedirs("var")
os.makedirs("hosts/oslo")
if not CONTROL:
    os.symlink(DIR + "/var", "hosts/oslo/node.state")
PLAN = PLAN.replace("7082,", f'7082, allow_paths = "{DIR}/var",')
write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(30, 5000)
start(*HOSTS)
playing(oslo, rome)
write(PLAN.replace('"udp://127.0.0.1:6000"', f'["udp://127.0.0.1:6000", "{DIR}/var/final.ts"]'))
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(4)
size = os.path.getsize("var/final.ts") if os.path.exists("var/final.ts") else 0
verdict(not code and size > 0, f"the recording has {size} bytes; apply said {said.replace(DIR, '')!r}")
