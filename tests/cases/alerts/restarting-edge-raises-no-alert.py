#!/usr/bin/env python3
"""An edge is killed three times, and is back after 4 s each time, so its decoder is dark for 12 s of 30.
Right outcome: an alert fires for it, since the alerts cover "sites under 99.9% over two minutes", and the wall is not green just after.
With the argument `control`, the edge is cut off for the same times. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.threads import in_background
from tests.rig.ts import frames

feed = frames(clip(75))
rig = Chain()
start_prometheus(7080)
in_background(play, feed, udp())


def fetch(port, path):
    return json.load(open_url(f"http://127.0.0.1:{port}{path}", timeout=5))


time.sleep(20)
if "edge" not in str(fetch(9090, "/api/v1/query?query=lockstep_delivery_hosts_delivering==1")):
    verdict(False, "could not judge: Prometheus does not see the edge playing")
for _ in range(3):
    if CONTROL:
        firewall("udp dport 7002 drop", "udp sport 7002 drop")
    else:
        rig.nodes["edge"].kill()
    time.sleep(4)
    firewall() if CONTROL else rig.start("edge")
    time.sleep(6)
wall = fetch(7080, "/status.json")
time.sleep(15)
dark = sum(b - a for a, b in zip(rig.sink.times, rig.sink.times[1:]) if b - a > 0.5)
fired = fetch(9090, '/api/v1/query?query=max_over_time(ALERTS{alertstate="firing",severity="critical",site="edge"}[5m])')
names = sorted({one["metric"]["alertname"] for one in fired["data"]["result"]})
verdict(dark > 5 and bool(names) and wall["seen_by_viewers"],
        f"the decoder was dark for {dark:.1f} s; the critical alerts that ever fired for it are {names}; 6 s after the last outage the wall "
        f"said \"{wall['headline']}\", seen_by_viewers {wall['seen_by_viewers']}")
