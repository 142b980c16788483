#!/usr/bin/env python3
"""A relay's key is revoked by hand. The relay runs on, is still in the plan, and answers the desk first, as the nearest server would: the others are paused for 0.15 s.
The feed is then taken from rome in the plan, and `lockstep apply` is run twice. Right outcome: rome gets nothing. With the argument `control`, the revoked relay is switched off."""
import signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, nodes, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.threads import later

PLAN = """name = "cup"
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5000"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
near = { address = "127.0.0.1:7002", status.listen = 7084 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
HOSTS = "venue", "relay", "near", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)


def apply():
    for name in "venue", "relay":
        nodes[name].send_signal(signal.SIGSTOP)
    later(0.15, lambda: [nodes[name].send_signal(signal.SIGCONT) for name in ("venue", "relay")])
    return run_in_one_line("apply", "desk/cup.toml")


write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(60, 5000)
start(*HOSTS)
playing(oslo, rome)
must("keys", "revoke", "desk/cup.admitting-key", "near")
must("revoke", file("venue"), "near.revocation")
if CONTROL:
    stop("near")
time.sleep(3)
write(PLAN + '[[rights]]\nfeeds = "final"\nto = "oslo"\n')
said = [apply() for _ in range(2)]
time.sleep(5)
got_oslo, got_rome = gets(2, oslo, rome)
verdict(got_oslo > 0 and not got_rome, f"rome got {got_rome} bytes in 2 s, and oslo {got_oslo}; the second apply exited with {said[1][0]} and said {said[1][1][:230]!r}")
