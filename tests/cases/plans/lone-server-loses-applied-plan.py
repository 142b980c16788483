#!/usr/bin/env python3
"""A small set has one source, two edges and no relay. An applied plan moves the source's input. The source then loses its state folder, and restarts.
Right outcome: an applied plan outlasts a lost disk, so the sites play again.
With the argument `control`, the set has a relay."""
import os, re, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import install, nodes, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(35))
text = (ONE_RELAY if CONTROL else re.sub(r"\[relays\]\n.*\n", "", ONE_RELAY)) + (
    'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
    'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
write(text)
run("plan", "desk/cup.toml")
hosts = os.listdir("desk/hosts")
install(*hosts)
start(*hosts)
time.sleep(4)
write(text.replace(":5000", ":5001"))
code, said = run("apply", "desk/cup.toml")
sink, sent = Sink(6000), encode(feed, 5001)
time.sleep(9)
if code != 0 or not sink.data:
    verdict(False, "could not judge: " + said)
nodes["source"].kill()
nodes["source"].wait()
shutil.rmtree("hosts/source/node.state")
start("source")
begins = time.time() + 10
until(begins + 7)
have, owed = got(sent, sink.data, begins, begins + 5)
verdict(have > owed - 10, f"10 s after the restart oslo got {have} of {owed} frames; apply --check says {run('apply', 'desk/cup.toml', '--check')[1].splitlines()[-1]!r}")
