#!/usr/bin/env python3
"""`lockstep apply` changes a leaked viewers' token at rome, and says that it is in force there. Two seconds later rome's line fails for 12 s,
which has nothing to do with the plan. Right outcome: once the line is back, rome has the applied plan, and the leaked token stays shut out.
With the argument `control`, the line fails 17 s after the apply. With `pending`, so it does, but an earlier apply still waits for a
restart (of `downlink`), and rome's host reboots while its line is down."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, install, log, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

OLD, NEW, PENDING = "leaked-token-0123456789", "fresh-token-0123456789", "pending" in sys.argv


def text(token, more=""):
    return plan(rome=f', listen = "127.0.0.1:7003", viewers = {{ listen = "127.0.0.1:8080", tokens = ["{token}"], threads = 1 }}{more}')


def opens(token):
    return get(token + "/feeds/final/live.m3u8", 5) is not None


feed, more = frames(clip(75)), ', downlink = "100 Mbps"' if PENDING else ""
write(text(OLD))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(13)
if PENDING:
    write(text(OLD, more))
    run("apply", "desk/cup.toml")
write(text(NEW, more))
code, said = run("apply", "desk/cup.toml")
time.sleep(17 if CONTROL or PENDING else 2)
if code or opens(OLD) or not opens(NEW):
    verdict(False, f"could not judge: {said!r}")
firewall("udp dport 7003 drop", "udp sport 7003 drop")
if PENDING:
    stop("rome")
    start("rome")
time.sleep(12)
firewall()
time.sleep(20)
old, new = opens(OLD), opens(NEW)
run("status", file("source"))
verdict(new and not old, f"apply said {said.splitlines()[1]!r}; 20 s after the line came back, the leaked token opens rome: {old}; the new "
                         f"one: {new}; its log: {[event['message'] for event in log('rome', 'plan_refused')]}")
