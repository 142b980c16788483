#!/usr/bin/env python3
"""In Chromium, an operator puts a match's two feeds on their slates and takes them off, and then switches four sites to the studio.
One of those has no channel, and one is frozen until after the cut.
Right outcome: the buttons work, and the wall shows each slate, a thumbnail, what each channel carries, and who cut on the same frame."""
import signal
import time
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import await_keepers, await_that, configure, serve, token
from tests.rig.loopback.clips import clip, looped
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, deploy, file, log, must, nodes, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.wall import Wall

feed, wall, now = looped(300, 25, 300), Wall(), time.time()
hosts = deploy(f"""name = "cup"
operators = ["api"]
[feeds]
north = {{ sources = ["source"], input = "udp://127.0.0.1:5000", slate = "slate.ts" }}
north-low = {{ sources = ["source"], input = "udp://127.0.0.1:5001", slate = "slate.ts" }}
studio = {{ sources = ["source"], input = "udp://127.0.0.1:5002" }}
[matches]
final = {{ feeds = ["north", "north-low"], from = {date(now)}, until = {date(now + 3600)} }}
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
east = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
west = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000" }}
rome = {{ status.listen = 7084, channel.outputs = "udp://127.0.0.1:6001" }}
lima = {{ status.listen = 7085, channel.outputs = "udp://127.0.0.1:6002" }}
doha = {{ status.listen = 7086, feeds.north.outputs = "udp://127.0.0.1:6003", feeds.north-low.outputs = "udp://127.0.0.1:6004", feeds.studio.outputs = "udp://127.0.0.1:6005" }}
""")
Path("hosts/source/slate.ts").write_bytes(clip(1, "-vf negate -c:v libx264"))
sinks = [Sink(port) for port in range(6000, 6006)]
encode(feed, 5000, 5001, 5002)
start(*hosts)
configure()
serve()
anna = token("anna", "operator")
await_keepers(anna)
wall.open("http://127.0.0.1:7080/")

wall.shows("[data-match=final]", "4 of 4 sites playing")
wall.shows("[data-match='/slates']", "0 up")
await_that("each feed had a thumbnail", lambda: wall.run("[...document.images].filter((one) => one.naturalWidth == 320).length") == 3)
wall.click("[data-match=final]")
wall.sign_in(anna)
wall.shows("#slates", "Slate on")
wall.shows("#signed-in", "anna", "buttons")
wall.click("#slates button")
wall.shows("#question", "in place of north, north-low")
wall.click("#confirm")
wall.shows("#outcome", "Done: the slate of north is on; the slate of north-low is on")
wall.click("#match [aria-label=Close]")
wall.shows("[data-match='/slates']", "2 up", "slates-up")
wall.click("[data-match='/slates']")
for place, name in enumerate(("north", "north-low")):
    wall.shows(f"#slates [value='{place}']", f"Slate off: {name}", "slates")
    wall.click(f"#slates [value='{place}']")
    wall.click("#confirm")
    wall.shows("#match-heading", f"{1 - place} up")
wall.click("#match [aria-label=Close]")

nodes["lima"].send_signal(signal.SIGSTOP)
must("switch", "desk/cup.admitting-key", file("source"), "studio", "*", "--at", date(time.time() + 12))
card = "#matches [data-match^='studio/']"
wall.shows(card, "Known at 2 of 3 edges\nMay lack it: lima", "before-switch")
wall.shows(card, "2 of 3 edges cut on the same frame")
time.sleep(3)
nodes["lima"].send_signal(signal.SIGCONT)
wall.shows(card, "On another frame: lima")
await_that("the wall showed three channels on the studio", lambda: wall.text("#sites").count("studio") == 3)
receipt = log("oslo", "switch")[-1]["message"]
wall.shows("#timeline", "for the switch at", "switched")
wall.click(card)
wall.shows("#match-sites", "has no channel")
wall.shows("#match-sites", receipt, "receipts")
commanded = [event["feed"] for event in log("source", "slate_up") if "by command" in event["message"]]
verdict(commanded == ["north", "north-low"], f"slates went up for {commanded}, and {receipt}")
