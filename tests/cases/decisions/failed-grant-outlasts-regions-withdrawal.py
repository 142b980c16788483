#!/usr/bin/env python3
"""A grant to paris fails beside a relay that is cut off. Beside the source the feed is then granted to paris's whole region, and later withdrawn from it:
both Done, and paris goes dark. The relay's line returns. The withdrawal was the last word, so paris must stay dark.
With the argument `control`, the failed command is left out. With `site`, the plan has granted the region another feed, and it passes."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write("""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[feeds.studio]
sources = ["source"]
input = "udp://127.0.0.1:5001"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
lima = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
paris = { region = "europe", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
rome = { region = "europe", status.listen = 7085 }
[[rights]]
feeds = ["final"]
to = ["lima"]
""" + ('[[rights]]\nfeeds = ["studio"]\nto = ["europe"]\n' if "site" in sys.argv else ""))
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(70, 5000)
start("source", "north", "south", "lima", "paris")
time.sleep(7)
firewall("udp dport 7002 drop", "udp sport 7002 drop")
if not CONTROL:
    run("grant", "cup.admitting-key", file("south"), "final", "paris")
for verb in "grant", "withdraw":
    code, said = run(verb, "cup.admitting-key", file("source"), "final", "europe")
    time.sleep(4)
    if code or bool(gets(1, *sinks)[1]) != (verb == "grant"):
        verdict(False, f"`{verb}` beside the source did not take effect: {said!r}")
firewall()
time.sleep(12)
lima, paris = gets(3, *sinks)
run("controls", file("source"))
verdict(lima > 0 and paris == 0, f"the withdrawal said Done; 12 s after the relay's return, in 3 s, paris got {paris} bytes and lima {lima}")
