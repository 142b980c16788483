#!/usr/bin/env python3
"""A set begins with a source alone, and `apply` adds two relays. It lists the source as `In force`, so the source keeps its first files. Three servers now keep the log.
The source comes back with an empty disk while its line is down, and the match is extended beside it. The line returns. No other disk is touched.
Right outcome: a node with an empty disk catches up before it answers, and no `Done` is lost with one disk. So `extend` is refused, or oslo plays in extra time.
With the argument `control`, the source has the files that were made after the relays were added."""
import shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, done, file, install, kill, run_in_one_line, start, until, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS, without_relays
from tests.rig.loopback.sandbox import cut_off, firewall

ends = time.time() + 55
GROWN = (TWO_RELAYS + 'oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
         f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(ends - 600)}\nuntil = {date(ends)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo"]\n')
start(*deploy(without_relays(GROWN)))
await_start()
oslo = Sink(6000)
encode_clip(80, 5000)
playing(oslo)
write(GROWN)
done("apply", "desk/cup.toml")
install("north", "south", *["source"] * CONTROL)
start("north", "south")
time.sleep(6)
done("on-air", file("source"))
keepers = done("keepers", file("source"))
if "north" not in keepers or "south" not in keepers:
    cannot_judge(keepers)

kill("source")
shutil.rmtree("hosts/source/node.state")
cut_off(7000)
start("source")
time.sleep(3)
code, said = run_in_one_line("extend", file("source"), "derby", "30m")
firewall()
if time.time() > ends - 8:
    cannot_judge("the line came back too late")
playing(oslo)
until(ends + 6)
(played,) = gets(3, oslo)
kept = said.removeprefix("Done: ").split(". ")[0] in run_in_one_line("history", file("source"))[1]
verdict(code != 0 or played, f"extend said {said[:130]!r}; it is {'' if kept else 'not '}in the log, and oslo got {played} bytes in 3 s of extra time")
