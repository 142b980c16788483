#!/usr/bin/env python3
"""Rome's group had a right to yesterday's match. Rome is granted that match's feed, and the grant is then withdrawn, if need be with --force.
Right outcome: no other right gives rome the feed now or later, so the withdrawal is done, at the worst with --force, and rome gets nothing.
With the argument `control`, rome is not in that group."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES

yesterday = time.time() - 86400
start(*deploy(TWO_SITES + f'[groups]\neurope = {["oslo"] if CONTROL else ["oslo", "rome"]}\n'
              f'[matches.opening]\nfeeds = ["final"]\nfrom = {date(yesterday)}\nuntil = {date(yesterday + 7200)}\n[[rights]]\nmatches = ["opening"]\nto = ["europe"]\n'))
await_start()
rome = Sink(6001)
encode_clip(40, 5000)
done("grant", KEY, file("source"), "final", "rome")
playing(rome)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome", "--force")
time.sleep(5)
(leaked,) = gets(3, rome)
verdict(code == 0 and not leaked, f"withdraw --force said {said[:112]!r}, and rome got {leaked} bytes in 3 s")
