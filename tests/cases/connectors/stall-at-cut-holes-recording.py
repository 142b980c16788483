#!/usr/bin/env python3
"""A site's channel has a recording and an output with `late=1s`, and is switched between two feeds six times. Around each cut its host stalls for 0.6 s.
When it wakes, it has every frame of both feeds, but writes each feed's backlog by itself. The old feed's last frames are then judged before the new feed
has been looked at, or after its keyframe has gone out, and are withheld from every output.
Right outcome: the old feed plays up to the new one's keyframe; a file takes a frame for 5 s and that output for 1 s, so both have
the same frames as a site that did not stall. With the argument `control`, the same stalls come between the cuts."""
import signal, time
from pathlib import Path

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, file, log, must, nodes, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

GROUPS, CUTS = {"a": 50, "b": 47}, 6
PLAN = 'name = "cup"\n' + "".join(f'feeds.{name} = {{ sources = ["source"], input = "udp://127.0.0.1:{5000 + n}" }}\n' for n, name in enumerate(GROUPS)) + """
sources.source = { address = "127.0.0.1:7000", status.listen = 7080 }
relays.relay = { address = "127.0.0.1:7001", status.listen = 7081 }
edges.oslo = { status.listen = 7082, channel.feed = "a", channel.outputs = ["aired.ts", "udp://127.0.0.1:6000?late=1s"] }
edges.rome = { status.listen = 7083, channel.feed = "a", channel.outputs = ["aired.ts"] }
[[rights]]
feeds = ["a", "b"]
to = ["oslo", "rome"]
"""


def check(control):
    clips = {
        name: frames(clip(36, f"-vf hue=h={9 * group} -c:v libx264 -preset ultrafast -g {group} -b:v 1M", f"-omit_video_pes_length 0 -output_ts_offset {100 * group}", rate=60))
        for name, group in GROUPS.items()
    }
    start(*deploy(PLAN))
    await_start()
    sink, began = Sink(6000), time.time()
    for n, name in enumerate(GROUPS):
        encode(clips[name], 5000 + n)
    switches = [("ba"[n % 2], int(began) + 12 + 3 * n) for n in range(CUTS)]
    time.sleep(2)
    for name, at in switches:
        must("switch", "desk/cup.admitting-key", file("source"), name, "oslo", "rome", "--at", date(at))
    for name, at in switches:
        keyframe = at + (began - at) % (GROUPS[name] / 60)
        until(keyframe + 1.2 + (0.8 if control else -0.5))
        nodes["oslo"].send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        nodes["oslo"].send_signal(signal.SIGCONT)
    time.sleep(3)
    stop("rome", "oslo")
    names = {frame: (name, n) for name in GROUPS for n, (_, frame) in enumerate(clips[name])}
    steady, recorded, sent_late = (
        [names.get(frame) for _, frame in frames(data)] for data in (Path("hosts/rome/aired.ts").read_bytes(), Path("hosts/oslo/aired.ts").read_bytes(), bytes(sink.data))
    )
    owed = steady[300:-60]
    if None in owed or sum(one[0] != other[0] for one, other in zip(owed, owed[1:])) != CUTS:
        raise CannotJudge("the steady site did not make every cut")
    lacks = [len(set(owed) - set(its)) for its in (recorded, sent_late)]
    told = sum(line["frames"] for line in log("oslo", "output_gap"))
    return lacks == [0, 0], (
        f"of {len(owed)} frames that the steady site aired, the stalled site's recording lacks {lacks[0]} and its late output {lacks[1]}, after {CUTS} stalls; {told} are logged as output_gap")


main(check)
