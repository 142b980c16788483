#!/usr/bin/env python3
"""The encoder takes 600 ms. The latency is set to 2500 ms: Done. Then 500 ms is asked for with --all-feeds beside a relay, which is too little, and the
command fails. A refused latency must leave the confirmed one, and `controls` must list the one that is in force.
With the argument `control`, the second command is given beside the source."""
import json, re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace('sources = ["source"]', 'sources = ["source"]\nencoder_delay = "600ms"')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
encode_clip(50, 5000)
start("source", "north", "south", "oslo", "rome")
time.sleep(7)


def latency():
    time.sleep(4)
    status = json.loads(run("status", "--json", file("oslo"))[1])
    return re.search(r'"latency_ms": ([\d.]+)', json.dumps(status))[1]


if run("latency", file("source"), "2500ms")[0] or float(latency()) != 2500:
    verdict(False, "the first latency did not hold")
code, said = run("latency", file("source" if CONTROL else "north"), "500ms", "--all-feeds", "cup.admitting-key")
now, listed = float(latency()), re.findall(r"latency is (\d+)", run("controls", file("source"))[1])
verdict(now == 2500 and listed == ["2500"], f"it exited with {code} and said {' '.join(said.split())!r}; oslo plays at {now:.0f} ms, and `controls` lists {listed}")
