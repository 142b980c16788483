#!/usr/bin/env python3
"""Two matches share a feed. Paris is to have today's in place of next month's, so two commands run at once: one withdraws next month's, and one grants today's.
Both say Done, and they name different matches, so paris must play. No node or line fails.
With the argument `control`, they run one after the other. With `cut`, the withdrawal is given earlier, beside a relay that is cut off."""
import sys, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace("paris = {", 'paris = { feeds.final.outputs = "udp://127.0.0.1:6002",')
for name, begin in (("today", -3600), ("later", 30 * 86400)):
    first, last = (time.strftime("%FT%TZ", time.gmtime(time.time() + begin + more)) for more in (0, 7200))
    text += f'[matches.{name}]\nfeeds = ["final"]\nfrom = {first}\nuntil = {last}\n'
open("cup.toml", "w").write(text + '[[rights]]\nmatches = ["later"]\nto = ["paris"]\n')
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6002)
encode_clip(50, 5000)
start("source", "north", "south", "oslo", "paris")
time.sleep(6)
CUT = sys.argv[1:] == ["cut"]
if CUT:
    firewall("udp dport 7002 drop", "udp sport 7002 drop")
withdrawal = threading.Thread(target=run, args=("withdraw", "cup.admitting-key", file("south" if CUT else "source"), "later", "paris"))
withdrawal.start()
if CONTROL or CUT:
    withdrawal.join()
code, said = run("grant", "cup.admitting-key", file("source"), "today", "paris")
withdrawal.join()
firewall()
time.sleep(9)
oslo, paris = gets(2, *sinks)
run("controls", file("source"))
verdict(oslo > 0 and (paris > 0 or code != 0), f"`grant` exited with {code} and said {said[:4]!r}; 9 s later, in 2 s, paris got {paris} bytes and oslo {oslo}")
