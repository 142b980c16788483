#!/usr/bin/env python3
"""Paris is granted the feed by command. Then a relay is cut off from all but one edge. The feed is withdrawn from rome beside the source: Done. The plan is brought up to
date with the grant to paris, and the cut-off relay is reloaded. Nobody says --force. The line returns. The manual says that changes
that cross all hold, and that only --force overrules, so rome must stay dark.
With the argument `control`, the relay is not reloaded. With `rights`, it is handed the file by `lockstep rights`, also without --force."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace("paris = {", 'paris = { listen = "127.0.0.1:7005",')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(70, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(7)
if not all(gets(2, *sinks)):
    verdict(False, "not both sites played at first")
run("grant", "cup.admitting-key", file("source"), "final", "paris")
time.sleep(3)
firewall("udp sport 7002 udp dport 7005 accept", "udp sport 7005 udp dport 7002 accept",
         "udp dport { 7002, 7005 } drop", "udp sport { 7002, 7005 } drop")
code, said = run("withdraw", "cup.admitting-key", file("source"), "final", "rome")
time.sleep(2)
if code or gets(2, *sinks)[1]:
    verdict(False, "the withdrawal did not hold at first")
open("cup.toml", "w").write(text.replace('to = ["oslo", "rome"]', 'to = ["oslo", "rome", "paris"]'))
run("plan", "cup.toml")
if sys.argv[1:] == ["rights"]:
    run("rights", file("south"), "hosts/south/node.rights")
elif not CONTROL:
    run("reload", file("south"))
time.sleep(2)
firewall()
time.sleep(12)
oslo, rome = gets(3, *sinks)
run("controls", file("source"))
verdict(oslo > 0 and rome == 0, f"the withdrawal said Done; 12 s after the relay's return, in 3 s, rome got {rome} bytes and oslo {oslo}")
