#!/usr/bin/env python3
"""The only source dies on air. 17 s later Oslo's right is withdrawn, and it gets a new one `--from` a time that comes before the source is back.
The report then takes the new right for all of the outage, so the 17 s that Oslo missed under the former one are in no column.
Right outcome: a withdrawal while no source runs counts from when the site's edge heard of it.
With the argument `control`, the new right begins once the source is back."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import KEY, apply, await_start, date, deploy, file, kill, must, report, start, until
from tests.rig.loopback.situations.channels import Feeds

feeds = Feeds(70, "a", kbps=100)
zero = int(time.time()) + 12
PLAN = feeds.plan('[edges]\noslo = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n[[rights]]\nfeeds = "a"\nto = "oslo"\n')

start(*deploy(PLAN))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 5)
apply(PLAN)
until(zero + 3)
kill("source")
until(zero + 20)
must("withdraw", KEY, file("north"), "a", "oslo")
must("grant", KEY, file("north"), "a", "oslo", "--from", date(zero + (36 if CONTROL else 26)))
until(zero + 30)
start("source")
until(zero + 56)
row = report("source", "--from", date(zero), "--to", date(zero + 20))["oslo"]
billed = {kind: row[f"{kind}_seconds"] for kind in ("played", "missed", "unrecorded", "joining")}
verdict(billed["missed"] + billed["unrecorded"] > 14, f"Oslo was dark for 17 of its right's last 20 s; the report has {billed}")
