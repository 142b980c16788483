#!/usr/bin/env python3
"""A set has a source and a relay, and every edge has the feed. While the relay is down, a plan is applied that moves oslo's decoder and takes rome out.
The relay then returns, and stores that plan too.
Right outcome: a plan changes all or nothing. So if oslo's new decoder plays, rome has left the plan, its key is revoked, and it gets nothing.
With the argument `control`, the relay is not down."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, done, file, kill, run, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE, TWO_SITES

start(*deploy(TWO_SITES))
await_start()
oslo, rome, moved = Sink(6000), Sink(6001), Sink(6002)
encode_clip(70, 5000)
playing(oslo, rome)
done("on-air", file("source"))
if not CONTROL:
    kill("relay")
write(ONE_SITE.replace("6000", "6002"))
said = run_in_one_line("apply", "desk/cup.toml")[1]
if not CONTROL:
    start("relay")
time.sleep(15)
of_oslo, of_rome = gets(3, moved, rome)
last = run("history", file("relay"))[1].splitlines()[-1]
verdict(bool(of_oslo) != bool(of_rome), f"apply said {said[:45]!r}; 15 s later the relay's log ends with {last[28:]!r}, oslo's new decoder got {of_oslo} bytes in 3 s, and rome {of_rome}")
