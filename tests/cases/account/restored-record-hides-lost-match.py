#!/usr/bin/env python3
"""A lone source's record is backed up off air, as the manual says. A match follows, in which rome's host is dead for 10 s. Some time after it
the source's disk is lost, and the backup is restored. The operator asks for the match by `--from` and `--to`.
Right outcome: each second of the match is played, missed or unrecorded, or else a remark says that the record lacks that time.
With the argument `control`, the backup is taken after the match."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, file, install, must, nodes, start, until, write
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

FPS = 30
HOSTS = "source", "relay", "oslo", "rome"
STATE = "hosts/source/node.state"


def play_for(begins, ends):
    """Sends that part of the clip at its time, between `on-air` and `off-air`."""
    until(zero + begins - 2)
    must("on-air", file("source"))
    until(zero + begins)
    play([frame for frame in feed if begins <= frame[0] < ends], udp(5000))
    must("off-air", file("source"))


def back_up():
    sh(f"mkdir backup && cp -a {STATE}/as-run backup/1")


feed = frames(clip(100))
write(TWO_SITES)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, zero = Sink(6000), Sink(6001), int(time.time())
play_for(4, 12)
until(zero + 25)
if not CONTROL:
    back_up()
later(zero + 36 - time.time(), nodes["rome"].kill)
later(zero + 46 - time.time(), lambda: start("rome"))
play_for(29, 56)
until(zero + 84)
if CONTROL:
    back_up()
nodes["source"].kill()
nodes["source"].wait()
sh(f"rm -r {STATE} && mkdir -p {STATE}/as-run && cp -a backup/1 {STATE}/as-run/")
start("source")
play_for(92, 97)
until(zero + 120)

said = json.loads(sh(f"'{BIN}' report {file('source')} --json --from {date(zero + 30)} --to {date(zero + 55)}"))
row = next(row for row in said["sites"] if row["site"] == "rome")
had, owed = got(feed, rome.data, 30, 55)
told = (row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"]
remarks = [remark for remark in said["remarks"] if "covers" in remark]
verdict(told > 24 or bool(remarks),
        f"rome's decoder got {had} of the match's {owed} frames; the {said['record']} report says played {row['frames_played']}, missed "
        f"{row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, which is {told:.1f} of 25 s, with the remarks {remarks}")
