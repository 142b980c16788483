#!/usr/bin/env python3
"""The plan grants the feed `studio-uhd` to lima alone. Right outcome: no file or answer at oslo or rome names it, and yet each plays it
after a grant, of that feed or of all, with no new file. With the argument `control`, the plan grants it to them too."""
import pathlib, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, start, stop, write
from tests.rig.loopback.encoders import encode_clip

write(f"""name = "cup"
priority = ["studio-uhd", "world"]
[feeds.world]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[feeds.studio-uhd]
sources = ["source"]
input = "udp://127.0.0.1:5002"
outputs = "udp://127.0.0.1:6001"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[edges]
oslo = {{ status.listen = 7082, feeds.world.outputs = "udp://127.0.0.1:6000" }}
rome = {{ status.listen = 7083 }}
lima = {{}}
[[rights]]
feeds = "world"
to = ["oslo"]
[[rights]]
feeds = "studio-uhd"
to = "{'*' if CONTROL else 'lima'}"
""")
world, uhd = Sink(6000), Sink(6001)
must("plan", "desk/cup.toml")
install("source", "oslo", "rome")
encode_clip(60, 5000, 5002)
start("source")
found, played = [], []
for edge, feeds in ("oslo", "studio-uhd"), ("rome", "*"):
    start(edge)
    playing(world) if edge == "oslo" else time.sleep(3)
    seen = {str(path): path.read_bytes() for path in pathlib.Path("hosts", edge).rglob("*") if path.is_file()}
    seen |= {words[0]: run(*words, file(edge))[1].encode() for words in (["controls"], ["status", "--json", "--feeds"])}
    found += [place for place, data in seen.items() if b"studio-uhd" in data and not CONTROL]
    if edge == "rome":
        # The only edge with a copy of the log is off.
        must("keepers", file("source"), "--renew", "--key", "desk/cup.admitting-key")
    must("grant", "desk/cup.admitting-key", file("source"), feeds, edge)
    for _ in "granted", "restarted":
        time.sleep(5)
        played += gets(1, uhd)
        stop(edge)
        start(edge)
    stop(edge)
verdict(not found and all(played), f"these name the feed: {found or 'none'}; after the grant and after a restart, each edge sent {played} bytes in 1 s")
