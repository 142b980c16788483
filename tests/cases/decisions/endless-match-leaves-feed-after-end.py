#!/usr/bin/env python3
"""The match `derby` is on two feeds and has no end, so it waits for `lockstep end`. Tomorrow's match is on the same feeds. Oslo and rome have a right to the derby alone.
One of the two feeds is withdrawn from rome, without --force. Then the derby is ended.
Right outcome: that withdrawal needs --force, since the match has no end; or else rome's other feed ends with the match.
With the argument `control`, the plan has no match tomorrow."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, run, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES

now = time.time()
tomorrow = f'[matches.replay]\nfeeds = ["final", "low"]\nfrom = {date(now + 86400)}\n'
start(*deploy(TWO_SITES + '[feeds.low]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
              f'[matches.derby]\nfeeds = ["final", "low"]\nfrom = {date(now - 60)}\n{"" if CONTROL else tomorrow}'
              '[[rights]]\nmatches = ["derby"]\nto = ["oslo", "rome"]\n'))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(50, 5000, 5001)
playing(oslo, rome)
done("on-air", file("source"))
code, said = run_in_one_line("withdraw", KEY, file("source"), "low", "rome")
done("end", file("source"), "derby")
time.sleep(10)
of_oslo, of_rome = gets(5, oslo, rome)
if of_oslo:
    cannot_judge("the match did not end for oslo")
kept = [line for line in run("controls", file("source"))[1].splitlines() if "the feed" in line and "rome" in line]
verdict(not of_rome, f"withdraw said {said[:90]!r}; 10 to 15 s after the match's end rome got {of_rome} bytes, and its grants of feeds are {kept}")
