#!/usr/bin/env python3
"""The operator ann's key is stolen. The owner takes the spare copy of the admitting key, kept with the files that docs/security.md names, runs `keys revoke` for ann, and hands that in.
Right outcome: after `Done`, ann's key changes nothing; or one of the two commands fails, or says that the name may be an operator's.
With the argument `control`, the key in the plan's folder is used."""
import shutil
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, done, file, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

oslo = Sink(6000)
start(*deploy(plan(top='operators = ["ann"]', tail='[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')))
Path("safe").mkdir()
for kept in filter(Path.exists, (Path(f"desk/cup.{ending}") for ending in ("admitting-key", "servers", "key-dates"))):
    shutil.copy(kept, "safe")
await_start()
encode_clip(40, 5000)
playing(oslo)
done("grant", "desk/ann.operator-key", "127.0.0.1:7001", "final", "rome", patience=60)
signed = run_in_one_line("keys", "revoke", f"{'desk' if CONTROL else 'safe'}/cup.admitting-key", "ann")
handed = run_in_one_line("revoke", file("source"), "ann.revocation")
was_told = any(code or "operator" in said for code, said in (signed, handed))
time.sleep(3)
code, said = run_in_one_line("withdraw", "desk/ann.operator-key", "127.0.0.1:7001", "final", "oslo")
time.sleep(4)
verdict(code != 0 or was_told, f"revoke said {handed[1]!r}; ann's withdrawal then said {said[:90]!r}, and oslo got {gets(2, oslo)[0]} bytes in 2 s")
