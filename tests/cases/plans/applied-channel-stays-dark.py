#!/usr/bin/env python3
"""Oslo plays the feed. The operator gives it a channel with a second decoder, and applies the plan, which lists oslo as `In force`.
Right outcome: the channel's decoder gets the feed within seconds, or `apply` lists oslo under `Restart`.
With the argument `local`, the site adds the channel to its local.toml and reloads. With `control`, oslo is restarted afterwards."""
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, file, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

MATCH = f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(time.time() - 60)}\nuntil = {date(time.time() + 3600)}\n'
CHANNEL = 'channel.outputs = "udp://127.0.0.1:6002"'

own, channel = Sink(6000), Sink(6002)
start(*deploy(plan(tail=MATCH)))
await_start()
encode_clip(50, 5000)
playing(own)
if "local" in sys.argv[1:]:
    Path("hosts/oslo/local.toml").write_text(CHANNEL)
    code, said = run_in_one_line("reload", file("oslo"))
else:
    write(plan(oslo=", " + CHANNEL, tail=MATCH))
    code, said = run_in_one_line("apply", "desk/cup.toml")
if CONTROL:
    stop("oslo")
    start("oslo")
time.sleep(12)
at_own, at_channel = gets(3, own, channel)
verdict(at_channel or "restart" in said.lower(),
        f"the command said {said!r} and gave {code}; 12 s later, in 3 s, the feed's decoder got {at_own} bytes and the channel's {at_channel}")
