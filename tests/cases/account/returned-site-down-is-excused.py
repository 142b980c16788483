#!/usr/bin/env python3
"""An applied plan takes the feed `final` out of oslo's `takes`. oslo then dies. A later plan gives it the feed again, for a match.
Right outcome: the wall, the metrics and `report --match` have oslo as a site that is owed the match and is down.
With the argument `control`, oslo takes the feed all along."""
import json, re, time, urllib.request

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30


def plan(takes):
    outputs = ', feeds.final.outputs = "udp://127.0.0.1:6000"' if "final" in takes else ""
    write(ONE_RELAY + f'oslo = {{ status.listen = 7082, takes = {json.dumps(takes)} {outputs} }}\n'
          'rome = { status.listen = 7083, takes = ["final"], feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
          '[feeds.other]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
          f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n')


feed = frames(clip(75))
begins = int(time.time()) + 36
ends = begins + 15
plan(["final"])
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks, sent = [Sink(6000 + n) for n in range(2)], encode(feed)
until(begins - 28)
plan(["final"] if CONTROL else ["other"])
run("apply", "desk/cup.toml")
until(begins - 24)
nodes["oslo"].kill()
plan(["final"])
code, said = run("apply", "desk/cup.toml")
if code != 0:
    verdict(False, "could not judge: " + said)
until(begins + 10)
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
wall = json.load(web.open("http://127.0.0.1:7080/status.json?feed=final"))
state = {site["name"]: site["state"] for site in wall["sites"]}.get("oslo")
down = bool(re.search('lockstep_site_up{feed="final",site="oslo"[^}]*} 0', web.open("http://127.0.0.1:7080/metrics").read().decode()))
until(ends + 23)
lacks = report("source", "--match", "semi").get("oslo", {}).get("unrecorded_seconds")
verdict(wall["severity"] == "error" and down and (lacks or 0) > 13, f"the wall has oslo as {state!r} and says {wall['headline']!r} ({wall['severity']}); "
        f"the metrics have it as down: {down}; unrecorded seconds of 15: {lacks}")
