#!/usr/bin/env python3
"""The source goes down as a match ends, so the edges hold their last entries for it. Their right has ended when Oslo is upgraded, and then the
source comes back. The old process hands over the entries of open feeds only, so the source never gets Oslo's, and its report bills a site
that played the whole match as unrecorded.
Right outcome: the source's report gives Oslo the same share as Rome.
With the argument `control`, there is no upgrade."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, file, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(40, mux="-omit_video_pes_length 0"))
zero = int(time.time()) + 8
hosts = deploy(TWO_SITES + f"""[matches]
semi = {{ feeds = "final", from = {date(zero)}, until = {date(zero + 21)} }}
[[rights]]
matches = ["semi"]
to = ["oslo", "rome"]
""")
start(*hosts)
await_start()
sinks = Sink(6000), Sink(6001)
encode(feed)
until(zero + 21.3)
stop("source")
until(zero + 28)
time.sleep(2) if CONTROL else must_upgrade(file("oslo"))
start("source")
time.sleep(22)

rows = report("source", "--match", "semi")
figures = {site: (row["frames_played"], row["unrecorded_seconds"], row["availability_percent"]) for site, row in rows.items()}
if figures["rome"][0] < 600:
    verdict(False, f"could not judge: {figures}")
verdict(figures["oslo"][1] < 0.5 and figures["oslo"][0] >= 600, f"frames played, seconds unrecorded and share: {figures}")
