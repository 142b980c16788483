#!/usr/bin/env python3
"""A source's own file gets an `encoder_delay`, and the source is upgraded with no reload in between. The new program would keep the old one's
capture times, and so ignore the delay. Right outcome: the upgrade is refused. With the argument `control`, the file is not edited, and the upgrade works."""
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import successors
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import playing
from tests.rig.loopback.encoders import encode_clip

chain = Chain(edits={"edge": {":6000": ":6000?late=1s"}})
encode_clip(25, 5000)
playing(chain.sink)
if not CONTROL:
    text = open("source.toml").read()
    open("source.toml", "w").write('encoder_delay = "300 ms"\n' + text)
code, said = successors.upgrade("source.toml")
verdict(code == 0 if CONTROL else code != 0 and "encoder_delay waits for a restart" in said, f"the command exited with {code}: {said}")
