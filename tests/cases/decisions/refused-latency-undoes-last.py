#!/usr/bin/env python3
"""The encoder takes 600 ms. The latency is set to 2500 ms: Done. Then 500 ms is asked for with --all-feeds beside a relay, which is too little, and the
command fails. A refused latency must leave the confirmed one, and `controls` must list the one that is in force.
With the argument `control`, the second command is given beside the source."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = sys.argv[1:] == ["control"]


open("cup.toml", "w").write("""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
paris = { status.listen = 7085 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
""")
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
