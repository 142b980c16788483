#!/usr/bin/env python3
"""In a set that was made by hand, with the one feed `cup`, an operator types `slate SERVER on --feed Cup --key KEY`.
Right outcome: the command fails, or the slate is really up. With the argument `control`, the feed's name is typed rightly."""
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, shown_at, write_slate

write_slate("slate.ts", fps=25, group=25, size=600)
desk.host("source", "source", f'input = "rtp://127.0.0.1:5000"\nslate = "slate.ts"\n{desk.server_keys(7000, 7001)}')
desk.host("relay", "relay", desk.server_keys(7001, 7000))
desk.host("edge", "oslo", 'join = ["127.0.0.1:7001"]\noutputs = ["rtp://127.0.0.1:6000"]\nstatus.listen = 7082')
oslo = Sink(6000)
desk.start("source", "relay", "oslo")
Encoder(Stream(1, fps=25, group=25, size=600), Leg(5000))
await_given("the site plays", lambda: oslo.data)
desk.done("on-air", "source.toml")
code, said = desk.run_in_one_line("slate", "127.0.0.1:7001", "on", "--feed", "cup" if CONTROL else "Cup", "--key", "cup.admitting-key")
began = time.time() + 4
desk.until(began + 2)
streams = [picture.stream for picture in shown_at(oslo) if picture.at > began]
match = len(streams) - streams.count(SLATE)
verdict(streams and (not match or (code and not CONTROL)), f"{match} of {len(streams)} pictures were the match's; slate exited with {code}, and said: {said}")
