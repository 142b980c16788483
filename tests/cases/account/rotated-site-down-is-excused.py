#!/usr/bin/env python3
"""oslo's key is rotated by the manual's recipe, and oslo plays on with the new one. Before the next match the source is restarted,
and oslo and rome are both down, as after a power cut. Both are in the plan, hold valid keys and have the right to the feed.
Right outcome: the wall, the metrics and `report --match` treat both alike, as sites that are owed the match and never came.
With the argument `control`, no key is rotated."""
import json, os, re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, file, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(70))
begins = int(time.time()) + 30
ends = begins + 15
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      'lima = { status.listen = 7084, feeds.final.outputs = "udp://127.0.0.1:6002" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome", "lima")
start("source", "relay", "oslo", "rome", "lima")
sinks, sent = [Sink(6000 + n) for n in range(3)], encode(feed)
until(begins - 24)
if not CONTROL:
    os.remove("desk/hosts/oslo/node.key")
run("plan", "desk/cup.toml")
install("oslo")
run("reload", file("oslo"))
code, said = run("apply", "desk/cup.toml")
until(begins - 16)
if code != 0 or got(sent, sinks[0].data, begins - 20, begins - 18)[0] < 50:
    verdict(False, "could not judge: oslo did not play after the rotation; " + said)
for host in ("oslo", "rome", "source"):
    nodes[host].terminate()
    nodes[host].wait()
start("source")
until(begins + 10)
wall = json.loads(run("status", file("source"), "--json")[1])
states = {site["name"]: site["state"] for site in wall["sites"]}
metrics = open_url("http://127.0.0.1:7080/metrics").read().decode()
down = [site for site in ("oslo", "rome") if re.search(f'lockstep_site_up{{[^}}]*site="{site}"[^}}]*}} 0', metrics)]
until(ends + 23)
rows = report("source", "--match", "semi")
lacks = {site: rows[site]["unrecorded_seconds"] if site in rows else None for site in ("oslo", "rome")}
verdict(states["oslo"] == states["rome"] and len(down) == 2 and (lacks["oslo"] or 0) > 13,
        f"the wall has {states} and says {wall['headline']!r}; the metrics have {down} as down; unrecorded seconds of 15: {lacks}")
