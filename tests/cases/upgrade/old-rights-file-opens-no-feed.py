#!/usr/bin/env python3
"""An owner keeps the admitting key off the network, and changes rights in a file, as 0.2.0's pages describe. The set is upgraded and its plan applied, which
encrypts feed b in Oslo's settings. The owner then grants b to Oslo in that file, and hands it over with `lockstep rights`, adding --force when asked to.
It says Done, and `controls` lists the grant. But the file has no secret for sealed feeds, and takes the set's away, so Oslo stays dark.
Right outcome: once the grant is in force, Oslo's decoder gets b.
With the argument `control`, the set and the file are made by this release."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, file, must, run, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_FEEDS

KEY, RIGHTS, NEW = "desk/cup.admitting-key", "desk/cup.rights", case.BIN
case.BIN = NEW if CONTROL else other_program()
hosts = deploy(TWO_FEEDS)
planned, granted = Sink(6000), Sink(6001)
start(*hosts)
await_start()
encode_clip(80, 5000, 5001)
playing(planned)
for verb in ("withdraw", "grant"):
    must(verb, KEY, RIGHTS, "b", "rome")
    must("rights", file("source"), RIGHTS)
must("off-air", file("source"))
stop("oslo", "rome", "north", "south", "source")

case.BIN = NEW
start(*hosts)
time.sleep(3)
playing(planned)
must("apply", "desk/cup.toml")
must("grant", KEY, RIGHTS, "b", "oslo")
if run("rights", file("source"), RIGHTS)[0]:
    must("rights", file("source"), RIGHTS, "--force")
time.sleep(8)
listed = [line for line in run("controls", file("source"))[1].splitlines() if " b is granted" in line and "oslo" in line]
of_a, of_b = gets(2, planned, granted)
if not listed or not of_a:
    verdict(False, f"could not judge: the grant is listed as {listed}, and Oslo got {of_a} bytes of a")
verdict(of_b, f"{listed[0]}, and Oslo got {of_b} bytes of it in 2 s")
