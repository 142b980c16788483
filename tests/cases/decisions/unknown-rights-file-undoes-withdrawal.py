#!/usr/bin/env python3
"""The relay north is paused. An operator hands it a rights file with --force, and is told that the outcome is unknown, and that it will never take effect over a later change.
She then withdraws rome's right at the other relay, which says `Done`. North runs again.
Right outcome: the file can take effect only before the withdrawal, so rome gets nothing.
With the argument `control`, the file is not handed over."""
import signal, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, must, nodes, run, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

start(*deploy(THREE_SITES_WITH_RIGHTS))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(70, 5000)
playing(oslo, rome)
done("on-air", file("source"))
must("grant", KEY, "cup.rights", "final", "paris")
time.sleep(2)

nodes["north"].send_signal(signal.SIGSTOP)
code, said = (1, "") if CONTROL else run_in_one_line("rights", file("north"), "cup.rights", "--force")
if code == 0:
    cannot_judge("a paused relay answered")
done("withdraw", KEY, file("south"), "final", "rome")
time.sleep(4)
(before,) = gets(1, rome)
nodes["north"].send_signal(signal.SIGCONT)
time.sleep(10)
played, leaked = gets(3, oslo, rome)
if before or not played:
    cannot_judge(f"rome got {before} bytes before north ran again, and oslo {played} after")
last = run("history", file("south"))[1].splitlines()[-2:]
verdict(not leaked, f"rights said {said!r}; after the withdrawal rome got {leaked} bytes in 3 s, and the log ends with {last!r}")
