#!/usr/bin/env python3
"""An applied plan moves rome's decoder, and adds a recording on a share that `allow_paths` lists. Rome restarts while that share gives errors.
The share then returns, and rome restarts once more. Its state folder is sound throughout.
Right outcome: a failing recording costs the other outputs nothing, so the plan's decoder plays both times, and the former one gets nothing.
With the argument `hung`, the share does not answer. With `control`, it fails alike, but the same settings are in the node's own file."""
import os
import sys
import time

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, "-B", *sys.argv])

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, kill, log, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan
from tests.rig.namespaces import checked, libc

HUNG = "hung" in sys.argv[1:]
SHARE = os.path.abspath("share")
DETACH = 2
FIRST = plan(rome=f', allow_paths = ["{SHARE}"]')
SECOND = FIRST.replace('"udp://127.0.0.1:6001"', f'["udp://127.0.0.1:6002", "{SHARE}/final.ts"]')

os.mkdir(SHARE)
former, decoder = Sink(6001), Sink(6002)
start(*deploy(SECOND if CONTROL else FIRST))
await_start()
encode_clip(50, 5000)
apply(SECOND)
playing(decoder)
time.sleep(2)
stop("rome")
device = os.open("/dev/fuse", os.O_RDWR | os.O_CLOEXEC)
checked(libc.mount(b"disk", SHARE.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device))
if not HUNG:
    os.close(device)
start("rome")
time.sleep(10)
meanwhile = gets(2, former, decoder)
kill("rome")
libc.umount2(SHARE.encode(), DETACH)
start("rome")
time.sleep(5)
after = gets(2, former, decoder)
verdict(all(new and not old for old, new in (meanwhile, after)),
        f"10 s after its start, in 2 s the plan's decoder got {meanwhile[1]} bytes and the former one {meanwhile[0]}; with the share back and another restart, "
        f"{after[1]} and {after[0]}; rome logged {[event['message'] for event in log('rome', 'plan_refused')]}")
