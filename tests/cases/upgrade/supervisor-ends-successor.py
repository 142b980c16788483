#!/usr/bin/env python3
"""An edge runs in a container whose first process is a wrapper, as under `docker run --init`, and is upgraded. The container ends with the old process.
Right outcome: the upgrade is refused, and the site plays on.
With the argument `control`, there is no container."""
import subprocess

from tests.rig.case import CONTROL, comes_about, skip, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.successors import upgrade

CONTAINER = "unshare --pid --fork --kill-child --mount-proc"
if subprocess.run(f"{CONTAINER} true".split()).returncode:
    skip("it needs a namespace of processes")
chain = Chain(prefixes={} if CONTROL else {"edge": f"{CONTAINER} timeout 600"}, edits={"edge": {":6000": ":6000?late=1s"}})
encode_clip(40, 5000)
playing(chain.sink)
code, said = upgrade("edge.toml")
comes_about(lambda: chain.nodes["edge"].poll() is not None, 2)
plays = comes_about(lambda: all(gets(0.25, chain.sink)), 15)
verdict(plays and (CONTROL or "replace the container" in said), f"the command exited with {code} ({said[-110:]}), and the site is {'playing' if plays else 'dark'}")
