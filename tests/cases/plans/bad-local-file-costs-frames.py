#!/usr/bin/env python3
"""Oslo names its decoder in local.toml. It then saves that file with one mistake after another, and reloads each time, while a plan is applied. Right outcome:
every reload names the file and line, the plan is in force, and the decoder misses no frame. With the argument `control`, there are no mistakes."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import apply, deploy, file, run, start
from tests.rig.loopback.encoders import clip, encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

# A late waking of this machine is not the file's doing.
GOOD = 'feeds.final.outputs = "udp://127.0.0.1:6100?late=500ms"\n'
MISTAKES = GOOD.replace('"', ""), GOOD.replace("outputs", "ouputs"), GOOD.replace("6100", "61000000"), GOOD + GOOD, GOOD + "[viewers]\n"
hosts = deploy(plan())
open("hosts/oslo/local.toml", "w").write(GOOD)
oslo = Sink(6100)
sent = encode(frames(clip(60)), 5000)
start(*hosts)
playing(oslo)
began, named = time.time(), 0
for text in () if CONTROL else MISTAKES:
    open("hosts/oslo/local.toml", "w").write(text)
    code, said = run("reload", file("oslo"))
    named += code != 0 and "local.toml:" in said
    time.sleep(1)
apply(plan().replace("6000", "6002"))
time.sleep(5)
had, owed = got(sent, oslo.data, began - 1, time.time() - 3)
verdict((CONTROL or named == len(MISTAKES)) and had == owed > 0, f"{named} mistakes were named; the decoder got {had} of {owed} frames")
