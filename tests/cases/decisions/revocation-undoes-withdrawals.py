#!/usr/bin/env python3
"""The standby source and the relay beside it are cut off from the rest. At the main source the owner withdraws the feed from rome, and the operator anna
from paris: both Done. Anna's key is then revoked beside the standby. When the line returns, rome and paris must stay dark.
With the argument `control`, nothing is cut off, and `revoke` refuses.
With `apply`, only a relay is cut off, with the owner's machine; anna leaves the plan by `apply`, without --force.
With `lone`, the only source has started without its line; anna's change is an `apply` through the relays, and `revoke` is given beside the source."""
import json, os, sys, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, must, nodes, run, start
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


APPLY, LONE = "apply" in sys.argv, "lone" in sys.argv
SOURCES = ["source"] if APPLY or LONE else ["source", "standby"]
plan()
must("plan", "cup.toml")
sinks = Sink(6000), Sink(6001), Sink(6002)
encode_clip(80, 5000, 5001)
start(*SOURCES, "north", "south", "oslo", "rome", "paris")
time.sleep(7)
if not all(gets(2, *sinks)):
    verdict(False, "not all sites played at first")
if LONE:
    cut_off("7000")
    nodes["source"].terminate()
    nodes["source"].wait()
    start("source")
    os.mkdir("anna")
    sh("cp anna.operator-key cup.admitted anna")
    plan("anna/cup.toml", to='"oslo"')
    must("apply", "anna/cup.toml")
else:
    cut_off("{ 7000, 7001, 7010-7012 }" if APPLY else "{ 7002, 7003 }")
    time.sleep(3)
    must("withdraw", "cup.admitting-key", file("source"), "final", "rome")
    must("withdraw", "anna.operator-key", file("source"), "final", "paris")
time.sleep(3)
if any(gets(1, *sinks)[1:]):
    verdict(False, "the withdrawals did not hold at first")
if APPLY:
    plan(operators="")
    code, said = run("apply", "cup.toml")
else:
    must("keys", "revoke", "cup.admitting-key", "anna", "-o", "anna.revocation")
    code, said = run("revoke", file(SOURCES[-1]), "anna.revocation")
firewall()
time.sleep(12)
oslo, rome, paris = gets(3, *sinks)
run("controls", file("source"))
if VERBOSE:
    print(sh("grep -h -E 'change_lost|lapsed|refused|\"rights\"' source.log north.log || true").decode())
verdict(oslo > 0 and rome == paris == 0,
        f"the revocation exited with {code}; 12 s after the line's return, in 3 s, rome got {rome} bytes, paris {paris} and oslo {oslo}")
