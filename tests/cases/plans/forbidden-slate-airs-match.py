#!/usr/bin/env python3
"""A plan gives the feed a new slate, in a folder that `allow_paths` lists, and the operator gives `slate on`. The venue moves its clips to another disk,
and leaves a link. The source is then reloaded. It drops the clip that it is playing, and the match goes on air while `slate on` is in force.
Right outcome: the reload is refused or keeps the clip, and no picture of the match plays.
With the argument `restart`, the source is restarted instead. With `control`, the clips are not moved."""
import os
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, must, run_in_one_line, start, stop
from tests.rig.loopback.situations.channels import SERVERS, Feeds

MEDIA, FIRST = os.path.abspath("media"), os.path.abspath("first.ts")
feeds, decoder = Feeds(45, "a", "b", kbps=100), Sink(6000)
os.makedirs("media/clips")
for path in FIRST, "media/clips/new.ts":
    Path(path).write_bytes(b"".join(frame for _, frame in feeds.clips["b"][:108]))
feeds.names = ("a",)


def plan(slate: str) -> str:
    servers = SERVERS.replace("status.listen = 7080", f'status.listen = 7080, allow_paths = ["{MEDIA}"]')
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n', servers, a=f'slate = "{slate}"')


start(*deploy(plan(FIRST)))
await_start()
feeds.play()
playing(decoder)
apply(plan(f"{MEDIA}/clips/new.ts"))
time.sleep(2)
must("slate", file("source"), "on")
time.sleep(3)
if not CONTROL:
    os.rename("media/clips", "larger-disk")
    os.symlink(os.path.abspath("larger-disk"), "media/clips")
began = time.time()
if "restart" in sys.argv[1:]:
    stop("source")
    start("source")
    said = "nothing"
else:
    said = run_in_one_line("reload", file("source"))
time.sleep(10)
shown = feeds.shown(decoder)
given(any(name == "b" for name, _ in shown), "the slate never played")
aired = feeds.between("a", began, time.time()) & set(shown)
verdict(not aired, f"{len(aired)} pictures of the match played under `slate on`; the command said {said}")
