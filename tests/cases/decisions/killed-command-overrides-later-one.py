#!/usr/bin/env python3
"""The source's line drops out for 5 s. Meanwhile an operator runs `end` for the match beside it, sees that it hangs, and kills it, since the match goes to extra time.
She then runs `extend` at a relay, which says `Done`. The line comes back.
Right outcome: a killed command can take effect only before every later one, so the extension holds and oslo plays on.
With the argument `control`, the killed command names the admitting key with --key."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, begin, date, deploy, done, file, run, run_in_one_line, start, until
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.sandbox import cut_off, firewall

now = time.time()
start(*deploy(TWO_RELAYS + 'oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
              f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(now - 60)}\nuntil = {date(now + 600)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo"]\n'))
await_start()
oslo = Sink(6000)
encode_clip(60, 5000)
playing(oslo)
done("extend", file("source"), "derby", "1m")
time.sleep(2)

cut_at = time.time()
cut_off(7000)
command = begin("end", file("source"), "derby", *["--key", KEY] * CONTROL)
time.sleep(2)
if command.poll() is not None:
    cannot_judge("the command ended by itself")
command.kill()
command.wait()
time.sleep(1)
code, said = run_in_one_line("extend", "127.0.0.1:7001", "derby", "30m", "--key", KEY)
until(cut_at + 5)
firewall()
if code != 0:
    cannot_judge(f"extend said {said!r}")
time.sleep(10)
(played,) = gets(3, oslo)
last = run("history", file("north"))[1].splitlines()[-1]
verdict(played and said.split("Done: ")[1].split(". ")[0] in last,
        f"extend said {said.split(' It is')[0]!r}; the log now ends with {last!r}, and oslo got {played} bytes in 3 s")
