#!/usr/bin/env python3
"""An applied plan moves rome's output to another decoder. Rome's key is then replaced by hand, by the steps of docs/security.md for a stolen key. Later rome restarts with an empty state folder.
Right outcome: it learns the applied plan again, and feeds the new decoder and not the old. With the argument `control`, its key is not replaced."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR

HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
KEY, new = "desk/cup.admitting-key", Sink(6002)
write(VENUE_WITH_OPERATOR)
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(60, 5000)
start(*HOSTS)
playing(oslo, rome)
write(VENUE_WITH_OPERATOR.replace("6001", "6002"))
must("apply", "desk/cup.toml")
if not CONTROL:
    must("keys", "admit", KEY, "edge", "rome", "--replace")
    shutil.copy("rome.key", "hosts/rome/node.key")
    must("reload", file("rome"))
    time.sleep(5)
    must("keys", "revoke", KEY, "rome", "--keep", "rome.key")
    must("revoke", file("venue"), "rome.revocation")
    shutil.copy("rome.key", "desk/hosts/rome/node.key")
playing(new)
stop("rome")
shutil.rmtree("hosts/rome/node.state")
start("rome")
time.sleep(20)
got_old, got_new = gets(2, rome, new)
verdict(got_new > 0 and not got_old, f"20 s after the restart, in 2 s, the plan's decoder got {got_new} bytes and the one that it had taken away {got_old}")
