#!/usr/bin/env python3
"""A match has two feeds, each from a source of its own. A plan renames it while it runs, with the same feeds, times and rights.
The second source is cut off for 12 s around that time, so it hears of the plan later than the first.
Right outcome: --all-matches bills no frame twice. With the argument `control`, no source is cut off."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, begin, date, deploy, file, outcome, start, until, write
from tests.rig.loopback.sandbox import cut_off, firewall, sh
from tests.rig.loopback.situations.channels import SERVERS, Feeds

feeds = Feeds(55, "a", "b", kbps=100)
zero = int(time.time()) + 14
BOTH = SERVERS.replace("[relays]", 'venue = { address = "127.0.0.1:7003", status.listen = 7083, status.check_content = false }\n[relays]')


def plan(name: str) -> str:
    text = feeds.plan(f"""[edges]
rome = {{ feeds.a.outputs = "udp://127.0.0.1:6000", feeds.b.outputs = "udp://127.0.0.1:6001", status.listen = 7090 }}
[matches.{name}]
feeds = ["a", "b"]
from = {date(zero)}
until = {date(zero + 20)}
[[rights]]
matches = "{name}"
to = "rome"
""", BOTH)
    return text.replace('[feeds.b]\nsources = ["source"]', '[feeds.b]\nsources = ["venue"]')


start(*deploy(plan("semi-1")))
await_start()
decoders = Sink(6000), Sink(6001)
feeds.play()
until(zero + 2)
if not CONTROL:
    cut_off(7003)
write(plan("norway-italy"))
command = begin("apply", "desk/cup.toml")
until(zero + 14)
firewall()
code, said = outcome(command)
until(zero + 38)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} {file('venue')} --all-matches").decode().splitlines())
billed = [(row["match"], row["feed"], int(row["frames_played"])) for row in rows]
given(any(name == "norway-italy" for name, _, _ in billed), said)
got = len(feeds.between("a", zero, zero + 20) & set(feeds.shown(decoders[0])))
verdict(sum(frames for _, feed, frames in billed if feed == "a") < got + 30, f"Rome got {got} frames of feed a in the match; --all-matches bills it {billed}")
