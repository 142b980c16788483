#!/usr/bin/env python3
"""A set's keys end in 30 s, and `lockstep apply` renews them in time, and says that all is in force. (The source is restarted, to leave out
renewed-source-goes-dark.) After the old keys' end, rome loses its state folder and starts again.
Right outcome: what was applied "outlasts a lost disk", so rome plays. With the argument `control`, the state folder is kept.
With `old-key`, its key file is as it was installed, as under the package, where the node may not write it."""
import os, shutil, subprocess, sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import install, log, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(65))
write(plan())
ends = time.time() + 30
subprocess.run(["faketime", "-f", f"-{365 * 86400 - 30}", BIN, "plan", "desk/cup.toml"], check=True, stdout=subprocess.DEVNULL,
       env={**os.environ, "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
install(*HOSTS)
shutil.copy("hosts/rome/node.key", "installed.key")
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(8)
code, said = run("apply", "desk/cup.toml")
time.sleep(2)
stop("source")
start("source")
time.sleep(ends + 5 - time.time())
if code or not all(gets(1, *sinks)):
    verdict(False, f"could not judge: {said!r}")
stop("rome")
if not CONTROL:
    shutil.rmtree("hosts/rome/node.state")
if "old-key" in sys.argv[1:]:
    shutil.copy("installed.key", "hosts/rome/node.key")
start("rome")
time.sleep(20)
oslo, rome = gets(2, *sinks)
verdict(oslo > 0 and rome > 0, f"apply said {said.splitlines()[1:]}; 20 s after rome's start, in 2 s, oslo got {oslo} bytes and rome {rome}; "
                               f"its log: {[event['message'] for event in log('rome', 'refused_by_peer')][:1]}")
