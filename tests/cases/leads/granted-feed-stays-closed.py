#!/usr/bin/env python3
"""Oslo plays one feed, and is granted a second, which its file has sealed. For the 3 s around that grant its file cannot be read, as while it is being replaced. Then it is back, unchanged.
Right outcome: the grant said `Done`, and the edge opens a granted feed by itself, so the second decoder plays within 30 s.
With the argument `control`, the file is away for 3 s just before the grant."""
import os, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, log, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE

start(*deploy(ONE_SITE + '[feeds.studio]\nsources = ["source"]\ninput = "udp://127.0.0.1:5002"\noutputs = "udp://127.0.0.1:6001"\n'
              '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'))
await_start()
final, studio = Sink(6000), Sink(6001)
encode_clip(60, 5000, 5002)
playing(final)
done("on-air", file("source"))
grant = "grant", KEY, file("source"), "studio", "oslo"
os.rename(file("oslo"), "aside")
if not CONTROL:
    done(*grant)
time.sleep(3)
os.rename("aside", file("oslo"))
if CONTROL:
    done(*grant)
time.sleep(30)
of_final, of_studio = gets(3, final, studio)
if not of_final:
    cannot_judge("the first feed stopped")
verdict(of_studio, f"30 s after the file was back, the granted feed's decoder got {of_studio} bytes in 3 s; the edge logged {len(log('oslo', 'reload_failed'))} failed reloads")
