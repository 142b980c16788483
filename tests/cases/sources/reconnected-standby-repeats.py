#!/usr/bin/env python3
"""One ffmpeg feeds two sources over SRT through its tee muxer, and calls again when a connection ends. The standby's input is 0.7 s
behind. They are restarted in turn, the standby first, as in an upgrade. ffmpeg's muxer for each starts afresh: the same pictures
with the same stamps, but PCRs at others of them. The standby is then cold.
Each of the three takeovers may be a logged cut of up to 3.2 s, but the decoder gets no picture twice. With `equal` neither input
is behind. With `control` only the leader is restarted, once."""
import sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid


def pictures(data):
    """Each picture's coded bytes, without the PES header."""
    whole = (b"".join(payload(p) for p in packets(frame) if pid(p) == 0x100) for _, frame in frames(data))
    return [pes[9 + pes[8]:] for pes in whole if pes]


def restart(role):
    rig.nodes[role].terminate()
    rig.nodes[role].wait()
    rig.start(role)


sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=60 -t 29 -threads 1 -c:v libx264 -preset ultrafast -g 60 -b:v 1M clip.mp4")
index = {picture: i for i, picture in enumerate(pictures(sh("ffmpeg -v error -i clip.mp4 -c copy -f mpegts -")))}
rig = Chain(input="srt://127.0.0.1:5000?mode=listener")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
latency = 120 if "equal" in sys.argv[1:] else 820
open("standby.toml", "w").write(f'key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "srt://127.0.0.1:5002?mode=listener&latency={latency}"\n'
                                'standby = true\njoin = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(4)
if not CONTROL:
    # One new muxer in a few has its PCRs in the same places, so there are three changes of leader.
    for seconds, role in (3, "standby"), (17.5, "standby"), (24.5, "source"):
        later(seconds, lambda role=role: restart(role))
later(10.5, lambda: restart("source"))
spawn(["ffmpeg", "-re", "-i", "clip.mp4", "-c", "copy", "-bsf:v", "h264_mp4toannexb", "-map", "0", "-f", "tee", "-use_fifo", "1", "-fifo_options",
       "attempt_recovery=1:recover_any_error=1:recovery_wait_time=0.5:drop_pkts_on_overflow=1",
       "[f=mpegts]srt://127.0.0.1:5000|[f=mpegts]srt://127.0.0.1:5002"]).wait()
rig.finish([], 3)
order = [index[picture] for picture in pictures(bytes(rig.sink.data)) if picture in index]
missing = len(set(range(60, len(index) - 60)) - set(order))
steps = [f"{a}->{b}" for a, b in zip(order, order[1:]) if b != a + 1]
verdict(rig.alive() and missing <= min(3 * 96, rig.gaps()) and order == sorted(set(order)),
        f"{len(order) - len(set(order))} pictures played twice, and {missing} never; steps: {', '.join(steps) or 'none'}")
