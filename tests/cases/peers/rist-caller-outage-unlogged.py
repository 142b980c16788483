#!/usr/bin/python3 -B
"""A source calls ristsender, which runs all along. The network between them is cut for 8 s. Right outcome: the pictures that were lost
are logged as gaps, and counted by the report. With `control` the source listens instead, through the same cut."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(24, mux="-omit_video_pes_length 0"))
calls, listens = "rist://127.0.0.1:5100", "rist://@127.0.0.1:5100"
ours, theirs = (listens, calls) if CONTROL else (calls, listens)
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", theirs])
rig = Chain(ours)
time.sleep(2)
later(8, lambda: firewall("udp dport 5100 drop", "udp sport 5100 drop"))
later(16, firewall)
result = rig.finish(play(feed, udp(4000)), 20)
site = json.loads(sh(f"'{BIN}' report source.toml --json"))["sites"][0]
verdict(rig.alive() and len(result.missing) > 100 and min(rig.gaps(), site["frames_missed"]) >= len(result.missing) - 2,
        f"the decoder lacks {len(result.missing)} frames; the edge logs gaps of {rig.gaps()}; the report says {site['frames_missed']} missed, "
        f"{site['no_input_seconds']} s with no input")
