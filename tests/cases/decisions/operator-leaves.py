#!/usr/bin/env python3
"""The operator anna withdraws the feed from rome with her key. Later she leaves, and the owner takes her out of `operators`, runs `lockstep plan`,
copies the folders and reloads the hosts. Right outcome: rome stays without the feed, or a command says that it would get it back and stops.
With the argument `control`, anna stays in the plan, and another operator leaves."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"


def text(operators):
    return plan(top=f"operators = {json.dumps(operators)}", tail='[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]')


feed = frames(clip(40))
write(text(["anna", "bob"]))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(9)
first = gets(1, *sinks)
run("withdraw", "desk/anna.operator-key", file("source"), "final", "rome")
time.sleep(3)
second = gets(1, *sinks)
if not all(first) or second[1]:
    verdict(False, f"could not judge: {first}, {second}")
write(text(["anna"] if CONTROL else ["bob"]))
answers = [run("plan", "desk/cup.toml")]
install(*HOSTS)
answers += [run("reload", file(host)) for host in HOSTS]
time.sleep(6)
oslo, rome = gets(3, *sinks)
told = any(code or "rome" in said for code, said in answers)
verdict(oslo > 0 and (rome == 0 or told), f"plan said {answers[0][1].splitlines()[1:]} and the reloads {sorted({said.strip() for _, said in answers[1:]})}; "
                                          f"6 s later, in 3 s, oslo got {oslo} bytes and rome, from which the feed was withdrawn, {rome}")
