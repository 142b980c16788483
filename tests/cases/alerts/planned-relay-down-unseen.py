#!/usr/bin/env python3
"""A plan has three relays. One dies, and the wall turns amber. The source is then restarted, and the relay is still dead.
Right outcome: the wall and the metrics still have the planned relay as down (`absent`: "planned, and never heard").
With the argument `control`, the source is not restarted."""
import json, re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, install, nodes, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(50))
more = "".join(f'relay-{n} = {{ address = "127.0.0.1:700{n}", status.listen = 709{n} }}\n' for n in (2, 3))
write(ONE_RELAY.replace("[edges]", more + "[edges]") + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
HOSTS = "source", "relay", "relay-2", "relay-3", "oslo", "rome"
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)


def look():
    wall = json.loads(run("status", file("source"), "--json")[1])
    metrics = open_url("http://127.0.0.1:7080/metrics").read().decode()
    return ({node["name"]: node["state"] for node in wall["nodes"]}.get("relay-3"), any("relay-3" in alarm["text"] for alarm in wall["alarms"]),
            bool(re.search('lockstep_site_up{[^}]*site="relay-3"[^}]*} 0', metrics)))


time.sleep(9)
nodes["relay-3"].kill()
time.sleep(12)
before = look()
if not CONTROL:
    nodes["source"].terminate()
    nodes["source"].wait()
    start("source")
time.sleep(22)
after = look()
verdict(after[1] and after[2], f"relay-3's state, alarm and metric of being down were {before}, and are now {after}")
