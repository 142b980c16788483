#!/usr/bin/env python3
"""The feed is taken from rome in the plan, and the source is reloaded with its files. A grant to rome beside the cut-off standby crosses that, and loses when the standby returns.
Later `lockstep apply` of the same plan reaches only a relay that was cut off all along, and fails. The relay returns. Right outcome: rome stays without the feed.
With the argument `control`, there is no apply."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, install, must, run
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import apart, grant_at_cut_off_standby

sinks = grant_at_cut_off_standby()
must("plan", "desk/cup.toml")
install("source")
must("reload", file("source"))
apart("7000, 7001, 7003, 7004, 7005, 7006")
time.sleep(8)
rome, oslo = gets(2, *sinks)
if rome or not oslo:
    verdict(False, f"could not judge: after the standby's return rome got {rome} bytes and oslo {oslo}")
if not CONTROL and "No source has the plan" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail for want of a source")
firewall()
time.sleep(12)
rome, oslo = gets(2, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(oslo > 0 and not rome, f"the withdrawal had won; 12 s after the relay's return, in 2 s, rome got {rome} bytes and oslo {oslo}; {listed}")
