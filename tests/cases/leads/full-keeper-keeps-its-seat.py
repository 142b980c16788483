#!/usr/bin/env python3
"""A set has four servers, so one is spare. The disk of one keeper fills up, and it gives no vote on the next commands. 45 s later another keeper dies.
Right outcome: a keeper that gives no vote for 30 s is replaced like a silent one, so a right can still be withdrawn.
With the argument `control`, the first keeper is killed instead. It uses a tmpfs in a mount namespace of its own."""
import atexit, os, subprocess, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import sh
from tests.rig.namespaces import own_mounts

RELAYS = "north", "south", "west"
own_mounts()
hosts = deploy(THREE_SITES_WITH_RIGHTS.replace("[edges]", 'west = { address = "127.0.0.1:7003", status.listen = 7086 }\n[edges]'))
for name in RELAYS:
    disk = os.path.abspath(f"hosts/{name}/node.state")
    sh(f"mkdir {disk} && mount -t tmpfs -o size=1m,mode=700 none {disk}")
    atexit.register(subprocess.run, ["umount", "-l", disk])
start(*hosts)
await_start()
encode_clip(80, 5000)
time.sleep(3)
done("on-air", file("source"))
seated = [name for name in RELAYS if name in done("keepers", file("source")).split(".")[0]]
if len(seated) != 2:
    cannot_judge(f"the relays that keep the log are {seated}")
full, other = seated
if CONTROL:
    kill(full)
else:
    subprocess.run(f"head -c 2000000 /dev/zero >hosts/{full}/node.state/filler", shell=True, stderr=subprocess.DEVNULL)
for command in "grant", "withdraw", "grant":
    done(command, KEY, file("source"), "final", "paris")
    time.sleep(15)
keepers = run_in_one_line("keepers", file("source"))[1]
kill(other)
time.sleep(5)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
verdict(code == 0, f"45 s after {full} failed, `keepers` said {keepers!r}; once {other} was dead, withdraw said {said[:110]!r}")
