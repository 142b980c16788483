#!/usr/bin/env python3
"""A site's local.toml has three SRT outputs for each of 255 feeds that are yet to come, and one output for the feed on air. That
is 75 kB. The edge plays with it. Then someone saves the file with a mistake, and the edge restarts.
Right outcome: with a bad file, a restart uses the last good one, so the site's decoder plays again.
With the argument `control`, the file names 100 such feeds."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, log, nodes, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE

text = ""
for n in range(100 if CONTROL else 255):
    urls = [f"srt://127.0.0.1:{10000 + 3 * n + k}?mode=listener&latency=400&passphrase=decoder-{k}-of-the-oslo-site" for k in range(3)]
    text += f"[feeds.match-{n}]\noutputs = {urls}\n"
text += '[feeds.final]\noutputs = "udp://127.0.0.1:6001"\n'

planned, own, local = Sink(6000), Sink(6001), Path("hosts/oslo/local.toml")
hosts = deploy(ONE_SITE)
local.write_text(text)
start(*hosts)
await_start()
encode_clip(40, 5000)
playing(own)
time.sleep(2)
local.write_text(text + "outptus = 1\n")
stop("oslo")
start("oslo")
time.sleep(6)
at_own, at_planned = gets(2, own, planned)
verdict(at_own and not at_planned, f"the last good file had {len(text)} bytes; after the restart the site's decoder gets {at_own} bytes in 2 s and the plan's {at_planned}; "
        f"the edge's exit status is {nodes['oslo'].poll()}, after {[event['message'].rsplit('/', 1)[-1][:90] for event in log('oslo', 'failed')]}")
