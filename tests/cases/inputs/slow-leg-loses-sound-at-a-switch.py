#!/usr/bin/env python3
"""A test card with sound comes by two raw UDP legs, of which the second is 120 ms slower and loses nothing. The first drops out for a second now and then.
If it stops after a whole picture, the sound that follows that picture is skipped as damaged, though the slow leg brought it in good time.
Right outcome: every byte is played.
With the argument `control`, no leg drops out."""
import time
from collections import Counter

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, log, start, until
from tests.rig.loopback.encoders import udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import packets, pid

sent = list(packets(sh("ffmpeg -v error -f lavfi -i smptebars=s=320x180:r=30 -f lavfi -i sine "
                       "-t 40 -threads 1 -c:v libx264 -preset ultrafast -g 30 -b:v 400k -c:a aac -f mpegts -")))
fast, slow = udp(5000), udp(5001)
schedule, pictures = [], 0
for n in range(0, len(sent), 7):
    pictures += sum(pid(packet) == 256 and packet[1] & 0x40 != 0 for packet in sent[n : n + 7])
    due, datagram = pictures / 30, b"".join(sent[n : n + 7])
    if CONTROL or not 4 < due < 36 or due % 4.1 > 1:
        schedule.append((due, fast, datagram))
    schedule.append((due + 0.12, slow, datagram))

start(*deploy("""name = "cup"
[feeds.studio]
sources = ["hall"]
input = ["udp://127.0.0.1:5000", "udp://127.0.0.1:5001"]
[sources]
hall = { address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }
[edges]
oslo = { feeds.studio.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }
"""))
await_start()
decoder = Sink(6000)
zero = time.time() + 5
for due, send, datagram in sorted(schedule, key=lambda one: one[0]):
    if zero + due > time.time():
        until(zero + due)
    send(datagram)
time.sleep(3)
gaps = [(gap["first"], gap["cause"]) for gap in log("oslo", "gap")]
given(all("damaged" in cause for _, cause in gaps), f"the host stalled: {gaps}")
lost = Counter(map(pid, sent)) - Counter(map(pid, packets(bytes(decoder.data))))
verdict(not lost and not gaps, f"one leg had every byte; packets lost by PID: {dict(lost)}; frames logged as damaged: {[first for first, _ in gaps]}")
