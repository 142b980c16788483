#!/usr/bin/env python3
"""The key of the operator anna is stolen. The owner revokes it as security.md says, with `lockstep keys revoke cup.admitting-key anna` and
`lockstep revoke`. Right outcome: either command fails, or her key can no longer apply a plan that aims the feed at another port.
With the argument `control`, she is taken out of the plan instead."""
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


feed = frames(clip(30))
write(plan(top='operators = ["anna"]'))
run("plan", "desk/cup.toml")
write(plan(top='operators = ["anna"]', port=6002), "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
if CONTROL:
    write(plan())
    answers = [run("apply", "desk/cup.toml")]
else:
    answers = [run("keys", "revoke", "desk/cup.admitting-key", "anna"), run("revoke", file("source"), "anna.revocation")]
time.sleep(3)
code, said = run("apply", "anna/cup.toml", "--force")
time.sleep(3)
stolen = gets(2, sinks[2])[0]
verdict(stolen == 0 or any(code for code, _ in answers),
        f"the owner was told {answers[-1][1].splitlines()[0]!r}; anna's apply then ended with {code}, and her port got {stolen} bytes in 2 s")
