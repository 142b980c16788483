#!/usr/bin/env python3
"""Oslo puts its own viewers' `tokens` in local.toml, and reloads. The operator then moves its viewers' port in the plan, which takes a restart, and applies.
Right outcome: `apply` lists oslo under `Restart`, or the new port is open. With the argument `control`, local.toml is there from the start."""
import socket
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

VIEWERS = ', viewers = { listen = "127.0.0.1:%d", tokens = ["the-broadcasters-token"] }'
local, OWN = Path("hosts/oslo/local.toml"), '[viewers]\ntokens = ["the-sites-own-token"]\n'
decoder = Sink(6000)
hosts = deploy(plan(oslo=VIEWERS % 8080))
if CONTROL:
    local.write_text(OWN)
start(*hosts)
await_start()
encode_clip(40, 5000)
playing(decoder)
local.write_text(OWN)
must("reload", file("oslo"))
write(plan(oslo=VIEWERS % 8081))
must("apply", "desk/cup.toml")
time.sleep(6)
said = run_in_one_line("apply", "desk/cup.toml", "--check")[1]
is_open = socket.socket().connect_ex(("127.0.0.1", 8081)) == 0
verdict(is_open or "Restart" in said, f"the new port is {'open' if is_open else 'closed'}, and --check said {said!r}")
