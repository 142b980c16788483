#!/usr/bin/env python3
"""Rome is granted the feed beside a cut-off standby. The feed is taken from rome in the plan; `lockstep apply` reaches only a cut-off relay, and fails. It is run again once
the source answers, and succeeds. The standby returns. Right outcome: the withdrawal wins over the grant that crossed it, so rome stays without the feed.
With the argument `control`, the failed apply is left out."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, must, run
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import apart, grant_at_cut_off_standby

sinks = grant_at_cut_off_standby()
if not CONTROL and "No source has the plan" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail for want of a source")
apart("7005, 7006")
time.sleep(5)
must("apply", "desk/cup.toml")
time.sleep(4)
if gets(1, *sinks)[0]:
    verdict(False, "could not judge: rome played on after the apply")
firewall()
time.sleep(12)
rome, oslo = gets(2, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(oslo > 0 and not rome, f"the apply succeeded; 12 s after the standby's return, in 2 s, rome got {rome} bytes and oslo {oslo}; {listed}")
