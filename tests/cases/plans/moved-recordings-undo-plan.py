#!/usr/bin/env python3
"""A plan replaces rome's leaked token, moves its decoder and adds a recording in a folder that `allow_paths` lists. The site later moves the recordings
to another disk, and leaves a link. `check` calls the node valid. At its next restart it drops every applied plan, and runs by the file that it was installed with.
Right outcome: a host that refuses "keeps its last settings", so the leaked token stays refused and the present decoder plays; or at least `check` warns.
With the argument `file`, the site changes `allow_paths` instead. With `control`, it changes nothing."""
import os
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

LEAKED, FRESH = "the-token-that-leaked", "the-token-that-is-new"
MEDIA = os.path.abspath("media")


def with_token(token: str) -> str:
    return plan(rome=f', allow_paths = ["{MEDIA}"], viewers = {{ listen = "127.0.0.1:8080", tokens = ["{token}"] }}')


def answer_to(token: str) -> int:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:8080/{token}/feeds/final/live.ts", timeout=5) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code


os.makedirs("media/recordings")
former, decoder = Sink(6001), Sink(6002)
start(*deploy(with_token(LEAKED)))
await_start()
encode_clip(40, 5000)
playing(former)
apply(with_token(FRESH).replace('"udp://127.0.0.1:6001"', f'["udp://127.0.0.1:6002", "{MEDIA}/recordings/final.ts"]'))
playing(decoder)
time.sleep(2)
stop("rome")
if not CONTROL and "file" in sys.argv[1:]:
    Path(file("rome")).write_text(Path(file("rome")).read_text().replace(MEDIA, MEDIA + "-2"))
elif not CONTROL:
    os.rename("media/recordings", "larger-disk")
    os.symlink(os.path.abspath("larger-disk"), "media/recordings")
code, _ = run_in_one_line("check", file("rome"))
start("rome")
time.sleep(6)
old, new = gets(2, former, decoder)
leaked, fresh = answer_to(LEAKED), answer_to(FRESH)
verdict(code or (new and not old and leaked == 401),
        f"`check` ended with {code}; after the restart, the leaked token gets {leaked} and the new one {fresh}; "
        f"in 2 s the former decoder got {old} bytes and the present one {new}")
