#!/usr/bin/env python3
"""A source's input is moved to another port while the new program of its upgrade, which has read the old file, waits for its turn.
Right outcome: whichever program runs in the end takes the feed from the new port, if the reload was confirmed.
With the argument `control`, there is no upgrade."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, comes_about, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import done
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.successors import upgrade
from tests.rig.threads import in_background

chain = Chain(edits={"edge": {":6000": ":6000?late=1s"}})
await_given("the source leads", lambda: chain.log("source", "epoch"))
upgrading = in_background(lambda: CONTROL or upgrade("source.toml"))
await_given("the upgrade begins", lambda: CONTROL or chain.log("source", "upgrading"))
time.sleep(0.7)
Path("source.toml").write_text(Path("source.toml").read_text().replace(":5000", ":5010"))
done("reload", "source.toml")
upgrading.join()
encode_clip(40, 5010)
plays = comes_about(lambda: all(gets(0.25, chain.sink)), 30)
said = [line["message"] for line in chain.log("source", "upgraded", "upgrade_failed")]
verdict(plays, f"the site is {'playing' if plays else 'dark'}; the source logged {said}")
