#!/usr/bin/env python3
"""A source has two feeds, and `lockstep apply` moves one of them to another source. It says that the keys are renewed, "so copy the new file there too", and the operator
copies that key file to both sources. Later the first source is restarted. Right outcome: it starts, and the site gets the feed that it kept.
With the argument `control`, the key files are not copied."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, log, must, run, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip

PLAN = """name = "cup"
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5000"
outputs = "udp://127.0.0.1:6000"
[feeds.news]
sources = ["%s"]
input = "udp://127.0.0.1:%d"
[feeds.talk]
sources = ["studio"]
input = "udp://127.0.0.1:5003"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080 }
studio = { address = "127.0.0.1:7002", status.listen = 7083 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
"""
HOSTS = "venue", "studio", "relay", "oslo"
sink = Sink(6000)
write(PLAN % ("venue", 5001))
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(50, 5000)
start(*HOSTS)
playing(sink)
write(PLAN % ("studio", 5002))
code, said = run("apply", "desk/cup.toml")
if code:
    verdict(False, f"could not judge: apply said {said!r}")
if not CONTROL:
    for name in "venue", "studio":
        shutil.copy(f"desk/hosts/{name}/node.key", f"hosts/{name}/node.key")
time.sleep(2)
command = run_in_one_line("controls", file("venue"))
stop("venue")
start("venue")
time.sleep(8)
got, = gets(2, sink)
failures = [line["message"] for line in log("venue") if line["event"] == "failed"]
verdict(got > 0 and not command[0], f"after the source's restart oslo got {got} bytes in 2 s; `controls` beside it had exited with {command[0]}; it logged {failures}")
