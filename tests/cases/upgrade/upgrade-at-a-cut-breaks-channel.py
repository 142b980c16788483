#!/usr/bin/env python3
"""Oslo's twins and Rome's only host have a channel with an RTP output, which follows two matches from feed a to feed b. One twin and Rome
are upgraded in the last second before the cut leaves them, so the old processes make the cut from their buffers. The new ones are told nothing
of it. They may skip to the next keyframe, their RTP numbers leap, and the twins' numbers differ from then on.
Right outcome: all three send the same frames, and no RTP number leaps.
With the argument `control`, the upgrades come 4 s after the cut."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, file, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import upgrade
from tests.rig.threads import in_background
from tests.rig.ts import frames

clips = [
    frames(clip(30, f"-vf hue=h={90 * n} -c:v libx264 -preset ultrafast -g 60 -b:v 400k", f"-omit_video_pes_length 0 -output_ts_offset {900 * n}"))
    for n in range(2)
]
zero = int(time.time()) + 8
cut = zero + 8
hosts = deploy(f"""name = "cup"
[feeds]
a = {{ sources = ["source"], input = "udp://127.0.0.1:5000" }}
b = {{ sources = ["source"], input = "udp://127.0.0.1:5001" }}
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo-1 = {{ site = "oslo", status.listen = 7083, channel.outputs = "rtp://127.0.0.1:6000?late=1s" }}
oslo-2 = {{ site = "oslo", status.listen = 7084, channel.outputs = "rtp://127.0.0.1:6002?late=1s" }}
rome = {{ status.listen = 7085, channel.outputs = "rtp://127.0.0.1:6004?late=1s" }}
[matches]
first = {{ feeds = "a", from = {date(zero)}, until = {date(cut)} }}
second = {{ feeds = "b", from = {date(cut)}, until = {date(cut + 60)} }}
[[rights]]
matches = ["first", "second"]
to = ["oslo", "rome"]
""")
start(*hosts)
await_start()
sinks = {"oslo-1": Sink(6000), "oslo-2": Sink(6002), "rome": Sink(6004)}
# So a keyframe is captured 0.1 s after the second match begins, and leaves 1.2 s later.
until(zero - 3.9)
for port, feed in enumerate(clips, 5000):
    encode(feed, port)
until(cut + (5.3 if CONTROL else 0.6))
said = []
for name in ("oslo-2", "rome"):
    in_background(lambda name=name: said.append(upgrade(file(name))))
until(cut + 14)
if [code for code, _ in said] != [0, 0]:
    verdict(False, f"could not judge: the upgrades said {said}")

came = {name: datagrams(sink) for name, sink in sinks.items()}
shown = {name: [frame for _, frame in frames(b"".join(each[12:] for each in its))] for name, its in came.items()}
owed = shown["oslo-1"][:-30]
if rtp_leaps(sinks["oslo-1"]) or not {frame for _, frame in clips[1]} & set(owed):
    verdict(False, "could not judge: the twin that was left alone made no clean cut")
lacking = {name: len(set(owed) - set(shown[name])) for name in ("oslo-2", "rome")}
leaps = {name: rtp_leaps(sinks[name]) for name in lacking}
unlike = len(set(came["oslo-2"][:-100]) - set(came["oslo-1"]))
verdict(not any(lacking.values()) and not any(leaps.values()) and not unlike,
        f"frames lacking: {lacking}; RTP leaps: {leaps}; {unlike} of the twin's datagrams are not its twin's")
