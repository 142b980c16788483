#!/usr/bin/env python3
"""A plan takes an SRT input's passphrase from a file, by {file:PATH}. The file was saved on Windows, as UTF-8 with a byte-order
mark and CR LF, as the plan itself was. The encoder has the passphrase that any editor shows in that file.
Right outcome: the secret is read as it was typed and oslo plays, or else `plan` names the mistake.
With the argument `control`, the secret's file has no mark."""
import os, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import await_start, install, log, run_in_one_line, start
from tests.rig.loopback.encoders import SrtSender, play
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.ts import frames

MARK, SECRET = b"\xef\xbb\xbf", "harbor-arc-final-2027"
text = ONE_SITE.replace("udp://127.0.0.1:5000", "srt://127.0.0.1:5000?mode=listener&passphrase={file:encoder.txt}")
os.mkdir("desk")
Path("desk/cup.toml").write_bytes(MARK + text.replace("\n", "\r\n").encode())
Path("desk/encoder.txt").write_bytes((b"" if CONTROL else MARK) + SECRET.encode() + b"\r\n")
code, said = run_in_one_line("plan", "desk/cup.toml")
if code:
    verdict(not CONTROL and "encoder.txt" in said, f"`plan` refuses it: {said}")
HOSTS = "source", "relay", "oslo"
install(*HOSTS)
checked, _ = run_in_one_line("check", "hosts/source/node.toml")
feed, oslo = frames(clip(14)), Sink(6000)
start(*HOSTS)
await_start()
sent = play(feed, SrtSender(f"srt://127.0.0.1:5000?passphrase={SECRET}"))
time.sleep(2)
had, owed = got(sent, oslo.data, sent[0][0] + 8, sent[0][0] + 13)
verdict(had > owed / 2, f"`plan` exits {code} and `check` {checked}; oslo plays {had} of {owed} frames; the source says "
        f"{[event['message'][:130] for event in log('source') if 'passphrase' in event['message']][:1]}")
