#!/usr/bin/env python3
"""The brief's tournament: 60 sites, each with a right to each of 64 matches. A script withdraws a feed from six sites, with one command each, all at once.
No node or line fails. Afterwards the operator withdraws the feed from rome, which must work.
With the argument `control`, the six commands run one after the other."""
import json, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
sites = [f"site-{n:02}" for n in range(57)]
text = open("cup.toml").read().replace("[[rights]]", "".join(f"{site} = {{}}\n" for site in sites) + "[[rights]]")
text = text.replace('to = ["oslo", "rome"]', f'to = {json.dumps(["oslo", "rome", *sites[:6]])}')
for n in range(64):
    day = f"2040-{1 + n // 16:02}-{1 + n % 16:02}"
    text += f'[matches.m{n}]\nfeeds = ["main"]\nfrom = {day}T18:00:00Z\nuntil = {day}T21:00:00Z\n'
    text += f'[[rights]]\nmatches = ["m{n}"]\nto = {json.dumps(sites)}\n'
open("cup.toml", "w").write(text + '[feeds.main]\nsources = ["source"]\ninput = "udp://127.0.0.1:5002"\n')
if run("plan", "cup.toml")[0]:
    verdict(False, "the plan was refused")
sinks = Sink(6000), Sink(6001)
encode_clip(60, 5000)
start("source", "north", "south", "oslo", "rome")
time.sleep(8)
if not all(gets(2, *sinks)):
    verdict(False, "not both sites played at first")
commands = [threading.Thread(target=run, args=("withdraw", "cup.admitting-key", file("source"), "final", site)) for site in sites[:6]]
for command in commands:
    command.start()
    if CONTROL:
        command.join()
for command in commands:
    command.join()
time.sleep(5)
for host in ("source", "north"):
    code, said = run("withdraw", "cup.admitting-key", file(host), "final", "rome")
    if code == 0:
        break
time.sleep(3)
oslo, rome = gets(2, *sinks)
verdict(oslo > 0 and rome == 0, f"`withdraw` exited with {code} and said {' '.join(said.split())!r}; then in 2 s rome got {rome} bytes and oslo {oslo}")
