#!/usr/bin/env python3
"""A match is moved to another time by `apply`, without --force. One planned site is switched off, so that takes some seconds. Meanwhile a colleague
withdraws the match from paris, beside the source: Done. No line fails. Either `apply` must refuse, or paris must stay dark for that match.
With the argument `control`, the withdrawal is given after `apply` has ended.
With `region`, the match stays where it is, and the plan grants it to the region in place of its sites.
With `cut`, the withdrawal is given first, beside a relay that is cut off, and `apply` only adds half an hour of extra time."""
import sys, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall


def plan(begin, length=7200, to='"oslo", "paris"'):
    first, last = (time.strftime("%FT%TZ", time.gmtime(NOW + begin + more)) for more in (0, length))
    open("cup.toml", "w").write(f"""name = "cup"
[feeds.main]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
south = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[edges]
oslo = {{ region = "europe", feeds.main.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
paris = {{ region = "europe", feeds.main.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
lima = {{ status.listen = 7085 }}
[matches.semi]
feeds = ["main"]
from = {first}
until = {last}
[[rights]]
matches = ["semi"]
to = [{to}]
""")


NOW, CUT, REGION = time.time(), "cut" in sys.argv, "region" in sys.argv
plan(-60 if CUT or REGION else -86400)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(60, 5000)
start("source", "north", "south", "oslo", "paris")
time.sleep(6)
plan(-60, 9000 if CUT else 7200, '"europe"' if REGION else '"oslo", "paris"')
if CUT:
    firewall("udp dport 7002 drop", "udp sport 7002 drop")
    code, said = run("withdraw", "cup.admitting-key", file("south"), "semi", "paris")
applied = []
applying = threading.Thread(target=lambda: applied.append(run("apply", "cup.toml")[0]))
if not (CUT and CONTROL):
    applying.start()
    applying.join(None if CONTROL or CUT else 1.5)
if not CUT:
    code, said = run("withdraw", "cup.admitting-key", file("source"), "semi", "paris")
    applying.join()
    if applied[0]:
        verdict(True, "`apply` refused")
    if code and not REGION:
        verdict(False, f"the withdrawal said {said!r}")
firewall()
time.sleep(9)
oslo, paris = gets(2, *sinks)
run("controls", file("source"))
verdict(oslo > 0 and (paris == 0 or bool(code and not CUT)),
        f"`withdraw` said {said[:8]!r} and `apply` exited with {applied}; 9 s later, in 2 s, paris got {paris} bytes and oslo {oslo}")
