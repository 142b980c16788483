#!/usr/bin/env python3
"""One of two relays is cut off, with the operator anna's machine. Her `apply` takes the feed from rome and paris, and succeeds. Her key is then revoked beside
the source, without --force. When the line returns, rome and paris must be dark. With `control` nothing is cut off, and `revoke` refuses."""
import json, os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, must, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall, sh


def plan(path="cup.toml", operators='"anna"', to='"oslo", "rome", "paris"'):
    open(path, "w").write(f"""name = "cup"
operators = [{operators}]
[feeds.final]
sources = {json.dumps(SOURCES)}
input = "udp://127.0.0.1:5000"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
{'standby = { address = "127.0.0.1:7003", status.listen = 7086, feeds.final.input = "udp://127.0.0.1:5001" }' if SOURCES[1:] else ""}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
south = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[edges]
oslo = {{ listen = "127.0.0.2:7010", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ listen = "127.0.0.2:7011", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
paris = {{ listen = "127.0.0.2:7012", feeds.final.outputs = "udp://127.0.0.1:6002", status.listen = 7085 }}
[[rights]]
feeds = ["final"]
to = [{to}]
""")


def cut_off(ports):
    """These reach only each other."""
    if not CONTROL:
        # An edge also tries from new ports.
        firewall("udp dport { 5000, 5001, 6000-6002 } accept", "ip saddr 127.0.0.2 udp dport 7002 drop" if APPLY else "",
                 f"udp sport {ports} udp dport {ports} accept",
                 f"udp sport {ports} drop", f"udp dport {ports} drop")


APPLY, SOURCES = True, ["source"]
plan()
must("plan", "cup.toml")
sinks = Sink(6000), Sink(6001), Sink(6002)
encode_clip(60, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(7)
os.mkdir("anna")
sh("cp anna.operator-key cup.admitted anna")
plan("anna/cup.toml", to='"oslo"')
cut_off("{ 7000, 7001, 7010-7012 }")
time.sleep(3)
applied, _ = run("apply", "anna/cup.toml")
must("keys", "revoke", "cup.admitting-key", "anna", "-o", "anna.revocation")
code, said = run("revoke", file("source"), "anna.revocation")
firewall()
time.sleep(10)
oslo, rome, paris = gets(3, *sinks)
run("controls", file("source"))
verdict(applied != 0 or (oslo > 0 and rome == paris == 0),
        f"`apply` exited with {applied} and `revoke` with {code}; 10 s after the line's return, in 3 s, rome got {rome} bytes, paris {paris} and oslo {oslo}")
