#!/usr/bin/env python3
"""Oslo played a match four days ago, and its edge was switched off ten seconds after it. Today the operator removes that day whole from the running source's record, as
docs/reports.md says. Then Oslo starts, and hands in an entry of that day. The source begins a new file for the day, so its head goes on listing the removed ones.
`report` then says that the record has been edited, and fails, also after a restart.
Right outcome: a record whose old days were removed whole stays sealed.
With the argument `control`, Oslo starts before the day is removed."""
import os
import signal
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, nodes, run, run_in_one_line, start, stop, until, write
from tests.rig.loopback.sandbox import sh, spawn_node
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.successors import running

HOSTS = "oslo", "rome", "source", "north", "south"
AGO = 4 * 86400
feeds = Feeds(100, "a", kbps=100)
zero = int(time.time()) + 8
write(feeds.plan('[edges]\noslo = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                 'rome = { feeds.a.outputs = "udp://127.0.0.1:6002", status.listen = 7091 }\n'
                 + match("semi", "a", zero - AGO, zero - AGO + 5) + match("final", "a", zero + 28, zero + 33)
                 + '[[rights]]\nmatches = "semi"\nto = "oslo"\n[[rights]]\nmatches = "final"\nto = "rome"\n'))
run("plan", "desk/cup.toml", date="-5d")
install(*HOSTS)
decoders = Sink(6000), Sink(6002)
feeds.play()
for name in HOSTS:
    nodes[name] = spawn_node(name, file(name), ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", f"-{AGO}"])
until(zero + 15)
for name in HOSTS:
    os.kill(running(name)[0], signal.SIGTERM)
    nodes[name].wait()

start(*(HOSTS if CONTROL else HOSTS[1:]))
until(zero + 45)
sh(f"rm hosts/source/node.state/as-run/{date(zero - AGO)[:10]}*")
code, said = run_in_one_line("report", file("source"), "--all-matches")
given(code == 0 and ",sealed," in said, said)
if not CONTROL:
    start("oslo")
time.sleep(15)
stop("source")
start("source")
time.sleep(5)
code, said = run_in_one_line("report", file("source"), "--all-matches")
verdict(code == 0 and "edited" not in said, f"report --all-matches ended with {code}: {said[:160]!r} ... {said[-70:]!r}")
