#!/usr/bin/env python3
"""A set's keys were made almost a year ago, and end in 30 s. The operator renews them in time with `lockstep apply`, which says that all
is in force. Right outcome: the sites play on when the old keys end.
With the argument `revoke`, the keys are young, and the source's is renewed by a second feed. Six seconds later its old key is revoked with
`--keep`, as security.md and `plan` advise. With `control`, the source is also restarted after the renewal."""
import os, subprocess, sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, lacks
from tests.rig.loopback.desk import file, install, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

REVOKE = "revoke" in sys.argv
feed = frames(clip(70))
write(plan())
ends = time.time() + (20 if REVOKE else 30)
subprocess.run(["faketime", "-f", "-0" if REVOKE else f"-{365 * 86400 - 30}", BIN, "plan", "desk/cup.toml"], check=True, stdout=subprocess.DEVNULL,
       env={**os.environ, "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
install(*HOSTS)
start(*HOSTS)
oslo, sent = Sink(6000), encode(feed, 5000)
time.sleep(10)
if REVOKE:
    write(plan(tail='[feeds.studio]\nsources = ["source"]\ninput = "udp://127.0.0.1:5010"'))
code, said = run("apply", "desk/cup.toml")
if code or "In force" not in said or not gets(2, oslo)[0]:
    verdict(False, f"could not judge: {said!r}")
if CONTROL:
    stop("source")
    start("source")
time.sleep(ends - time.time())
if REVOKE:
    run("keys", "revoke", "desk/cup.admitting-key", "source", "--keep", "desk/hosts/source/node.key")
    run("revoke", file("relay"), "source.revocation")
time.sleep(32)
lost = lacks(sent, oslo, ends - 2, ends + 30)
run("status", file("source"))
verdict(lost <= 6, f"oslo lacks {lost} of the {32 * FPS} frames from 2 s before the source's old key "
                   f"{'was revoked' if REVOKE else 'ended'}, and got {gets(2, oslo)[0]} bytes in the last 2 s")
