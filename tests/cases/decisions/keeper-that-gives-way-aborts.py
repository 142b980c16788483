#!/usr/bin/env python3
"""A set has a source and a relay. The relay is down when the source comes back with an old disk. As its refusal advises, the relay is revoked, and three grants follow.
The relay is mended and admitted again, so the log has forked, and the only keeper gives way to it. The operator then repeats a grant.
Right outcome: the source keeps running, and the grant is done.
With the argument `control`, the source comes back with its own disk."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, done, host, kill, must, nodes, run_in_one_line, server_keys, start

KEY = "cup.admitting-key"
host("relay", "relay", server_keys(7001, 7000))
host("source", "source", 'input = "udp://127.0.0.1:5000"\n' + server_keys(7000, 7001))
start("source", "relay")
await_start()
time.sleep(3)
done("withdraw", KEY, "source.toml", "*", "*")
time.sleep(1)
shutil.copytree("source.state", "old", ignore=shutil.ignore_patterns("*.sock", "*.new"))
done("grant", KEY, "source.toml", "cup", "oslo")
kill("source", "relay")
if not CONTROL:
    shutil.rmtree("source.state")
    shutil.copytree("old", "source.state")
start("source")
time.sleep(3)
must("keys", "revoke", KEY, "relay")
run_in_one_line("revoke", "source.toml", "relay.revocation")
for site in ("rome", "lima", "kyiv"):
    done("grant", KEY, "source.toml", "cup", site)
must("keys", "admit", KEY, "relay", "relay", "--replace")
start("relay")
time.sleep(8)
code, said = run_in_one_line("grant", KEY, "source.toml", "cup", "rome")
time.sleep(1)
ended = nodes["source"].poll()
verdict(code == 0 and ended is None, f"the grant said {said!r}, and the source " + ("runs" if ended is None else f"ended with {ended}: {open('source.log').readlines()[-1].strip()[-200:]}"))
