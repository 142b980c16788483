#!/usr/bin/env python3
"""Rome leaves the plan, the plan's folder is copied, and rome is added again for another match. The folder is then restored from the copy, and `apply --force` says "hosts removed: rome".
Right outcome: rome's key is revoked, and it gets nothing. With the argument `control`, rome had never been in the plan when the copy was made."""
import re, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import install, must, run, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR

PLAN = VENUE_WITH_OPERATOR
HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
WITHOUT = re.sub("rome = .*\n", "", PLAN)
write(WITHOUT if CONTROL else PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS[:3])
encode_clip(60, 5000)
start(*HOSTS[:3])
playing(oslo)
write(WITHOUT)
must("apply", "desk/cup.toml")
shutil.copytree("desk", "copy")
write(PLAN)
must("apply", "desk/cup.toml")
install("rome")
start("rome")
playing(rome)
shutil.rmtree("desk")
shutil.copytree("copy", "desk")
code, said = run("apply", "desk/cup.toml", "--force")
if code or "hosts removed: rome" not in said:
    verdict(False, f"could not judge: apply said {said!r}")
time.sleep(6)
got_oslo, got_rome = gets(2, oslo, rome)
verdict(got_oslo > 0 and not got_rome, f"6 s after it was removed, rome got {got_rome} bytes in 2 s, and oslo {got_oslo}; "
        f"`apply --check` exits with {run('apply', 'desk/cup.toml', '--check')[0]}")
