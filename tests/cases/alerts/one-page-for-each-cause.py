#!/usr/bin/env python3
"""A real Prometheus and Alertmanager page a webhook, with the files that the product ships. A hub carries twelve takers. One shop is closed and
off. A relay dies, then a site that is muted, and then the hub.
Right outcome: the pager is called for the relay and for the hub, once each and with one alert, and for nothing else.
With the argument `control`, nothing dies. It needs Debian's prometheus and prometheus-alertmanager."""
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import KEY, deploy, done, file, kill, log, start
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.services import start_pager, start_prometheus
from tests.rig.threads import in_background

ports = range(9000, 9024, 2)
takers = [f"srt://127.0.0.1:{port}?mode=listener&site=tv{port}" for port in ports]
later = time.gmtime().tm_hour + 2
hosts = deploy(TWO_RELAYS + f"""\
hub = {{ feeds.final.outputs = {takers}, status.listen = 7083 }}
oslo = {{ feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7084 }}
rome = {{ feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7085 }}
shop = {{ feeds.final.outputs = "udp://127.0.0.1:6002", hours = "{later % 24}:00-{later % 24}:30 UTC" }}
""")
feed = looped(150, 25, 300)
start(*set(hosts) - {"shop"})
for port in ports:
    spawn(["srt-live-transmit", "-q", f"srt://127.0.0.1:{port}", "udp://127.0.0.1:6100"])
time.sleep(3)
in_background(play, feed, udp())
await_given("the sites played", lambda: all(log(edge, "playing") for edge in ("hub", "oslo", "rome")))
time.sleep(5)
pages = start_pager()
start_prometheus(7080, alertmanager=9093)
time.sleep(5)
done("mute", file("source"), "rome", "--for", "2h", "--key", KEY)
if not CONTROL:
    kill("north", "rome")
time.sleep(45)
if not CONTROL:
    kill("hub")
time.sleep(65)
seen = [sorted(f"{one['alertname']} {one.get('site', one.get('cause'))}" for one in page) for page in pages]
# A message repeats the alerts of its kind that still fire.
wanted = [["LockstepNodeSilent north"], ["LockstepNodeSilent hub", "LockstepNodeSilent north"]]
verdict(seen == ([] if CONTROL else wanted), f"the pager was called with {seen}")
