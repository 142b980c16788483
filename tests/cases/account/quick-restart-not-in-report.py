#!/usr/bin/python3 -B
"""An edge is stopped with SIGTERM and started again at once, as `systemctl restart` does, four times on air. Right outcome: the report
counts the frames that its decoder never got, as missed or as unrecorded time. With `control` the edge stays down for 1 s each time."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(36, "-c:v libx264 -preset ultrafast -g 60 -b:v 600k", "-omit_video_pes_length 0", rate=60))
rig = Chain("rtp://127.0.0.1:5000")


def restart():
    rig.nodes["edge"].terminate()
    rig.nodes["edge"].wait()
    time.sleep(CONTROL)
    rig.start("edge")


for at in (13, 17, 21, 25):
    later(at, restart)
result = rig.finish(play(feed, rtp(udp())), 20)
site = json.loads(sh(f"'{BIN}' report source.toml --json"))["sites"][0]
told = site["frames_missed"] + 60 * (site["unrecorded_seconds"] + site["joining_seconds"])
verdict(rig.alive() and result.missing and told >= len(result.missing) - 4,
        f"the decoder lacks {len(result.missing)} of {result.sent} frames; the report says {site['frames_played']} played, {site['frames_missed']} missed, "
        f"{site['unrecorded_seconds']} s unrecorded, {site['joining_seconds']} s joining and {site['spoiled_seconds']} s spoiled")
