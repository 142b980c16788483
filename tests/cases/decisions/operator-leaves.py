#!/usr/bin/env python3
"""The operator anna withdraws the feed from rome with her key. Later she leaves, and the owner takes her out of `operators`, runs `lockstep plan`,
copies the folders and reloads the hosts. Right outcome: rome stays without the feed, or a command says that it would get it back and stops.
With the argument `control`, anna stays in the plan, and another operator leaves."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30


PLAN = """name = "cup"
%(top)s
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 %(oslo)s }
rome = { feeds.final.outputs = "udp://127.0.0.1:%(port)s", status.listen = 7083 %(rome)s }
%(tail)s
"""
HOSTS = "source", "relay", "oslo", "rome"


def plan(**parts):
    return PLAN % {"top": "", "oslo": "", "rome": "", "port": 6001, "tail": "", **parts}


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
