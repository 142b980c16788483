#!/usr/bin/env python3
"""An `apply` without --force puts five later matches, each granted to 60 sites, back by an hour. Some sites are switched off, so that takes some seconds.
Meanwhile a colleague grants the feed to paris, which has none of those matches: Done. No line fails. Paris must play.
With the argument `control`, there are four matches."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import spawn


def plan(shift):
    iso = lambda t: time.strftime("%FT%TZ", time.gmtime(t))
    sites = [f"site-{n}" for n in range(60)]
    open("cup.toml", "w").write("""name = "cup"
[feeds.main]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.main.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
paris = { feeds.main.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
""" + "".join(f"{site} = {{}}\n" for site in sites)
        + "".join(f'[matches.m{n}]\nfeeds = ["main"]\nfrom = {iso(NOW + n * 86400 + shift)}\nuntil = {iso(NOW + n * 86400 + shift + 7200)}\n' for n in MATCHES)
        + f'[[rights]]\nfeeds = ["main"]\nto = ["oslo"]\n[[rights]]\nmatches = {json.dumps([f"m{n}" for n in MATCHES])}\nto = {json.dumps(sites)}\n')


NOW, MATCHES = time.time(), range(1, 5 if CONTROL else 6)
plan(0)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(50, 5000)
start("source", "north", "oslo", "paris")
time.sleep(6)
plan(3600)
applying = spawn([BIN, "apply", "cup.toml"])
time.sleep(1.5)
code, said = run("grant", "cup.admitting-key", file("source"), "main", "paris")
applying.wait()
time.sleep(5)
oslo, paris = gets(2, *sinks)
verdict(oslo > 0 and code == 0 and paris > 0, f"`grant` said {said[:4]!r} and `apply` exited with {applying.returncode}; then, in 2 s, paris got {paris} bytes and oslo {oslo}")
