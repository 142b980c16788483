#!/usr/bin/env python3
"""As under the package, oslo's state folder is a link to the only folder that the node may write in, and its file lists that folder in `allow_paths`. An applied plan adds a recording there,
where docs/security.md says to keep recordings. Right outcome: the plan is taken, and the recording grows. With the argument `control`, the state folder is elsewhere."""
import sys
sys.dont_write_bytecode = True
from desk import *
PLAN = """name = "cup"
operators = ["ann"]
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5000"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
os.makedirs("var")
os.makedirs("hosts/oslo")
if "control" not in sys.argv:
    os.symlink(DIR + "/var", "hosts/oslo/node.state")
PLAN = PLAN.replace("7082,", f'7082, allow_paths = "{DIR}/var",')
write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(30, 5000)
start(*HOSTS)
playing(oslo, rome)
write(PLAN.replace('"udp://127.0.0.1:6000"', f'["udp://127.0.0.1:6000", "{DIR}/var/final.ts"]'))
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(4)
size = os.path.getsize("var/final.ts") if os.path.exists("var/final.ts") else 0
verdict(not code and size > 0, f"the recording has {size} bytes; apply said {said.replace(DIR, '')!r}")
