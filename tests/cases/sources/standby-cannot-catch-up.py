#!/usr/bin/env python3
"""The standby is down for 35 s. Meanwhile oslo is frozen for 3 s, and later the leader is restarted. Right outcome: once the standby is back,
it catches up from the leader, which has it all on disk, and its report has oslo's missed frames.
With the argument `control`, the leader is not restarted."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30


PLAN = """name = "cup"
%(top)s
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 %(oslo)s }
rome = { feeds.final.outputs = "udp://127.0.0.1:%(port)s", status.listen = 7083 %(rome)s }
%(tail)s
"""
HOSTS = "source", "relay", "oslo", "rome"


def plan(**parts):
    return PLAN % {"top": "", "oslo": "", "rome": "", "port": 6001, "tail": "", **parts}


feed = frames(clip(80))
write(plan().replace('["source"]', '["source", "spare"]').replace(
    "[relays]", 'spare = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }\n[relays]'))
run("plan", "desk/cup.toml")
install("spare", *HOSTS)
start("spare", *HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000, 5001)
time.sleep(12)
stop("spare")
time.sleep(4)
nodes["oslo"].send_signal(signal.SIGSTOP)
time.sleep(3)
nodes["oslo"].send_signal(signal.SIGCONT)
time.sleep(23)
if not CONTROL:
    stop("source")
    start("source")
time.sleep(5)
start("spare")
time.sleep(30)
leader, spare = (json.loads(sh(f"'{BIN}' report {file(host)} --site oslo --json 2>/dev/null"))["sites"][0] for host in ("source", "spare"))
verdict(leader["frames_missed"] > 60 and spare["frames_missed"] >= leader["frames_missed"] - 2,
        f"30 s after its return, the standby's report gives oslo {spare['frames_missed']} missed and {spare['unrecorded_seconds']} s unrecorded; "
        f"the leader's, {leader['frames_missed']} and {leader['unrecorded_seconds']} s")
