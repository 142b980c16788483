#!/usr/bin/env python3
"""ffmpeg sends RTP with SMPTE 2022-1 FEC (`prompeg`) over a path that loses stray datagrams, bursts as long as a row, and some of the
FEC. The source must repair all of it. With `slow` the feed is so slow that a matrix takes longer than the source holds frames back.
With `without` the input does not ask for FEC, which shows what the losses would cost. With `control` nothing is lost."""
import socket, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import in_background
from tests.rig.ts import frames

rate, columns, rows = ("600k", 5, 5) if "slow" in sys.argv else ("8M", 10, 5)
open("clip.ts", "wb").write(clip(14, f"-vf noise=alls=60:allf=t -c:v libx264 -preset ultrafast -g 30 -b:v {rate} -maxrate {rate} -bufsize {rate}"))
rig = Chain("rtp://127.0.0.1:5000" + ("" if "without" in sys.argv else "?fec=1"))
stream, dropped, start = [], [0], time.time()


def carry(port):
    near, send, count = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), udp(5000 + port), 0
    near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    near.bind(("127.0.0.1", 4000 + port))
    while True:
        data, place = near.recv(2000), count % (4 * columns * rows)
        count += 1
        if port == 0:
            stream.append((time.time(), data[12:]))
        # Of each four matrices, the first loses a whole row, and the third one datagram, the FEC of its column, and another.
        lost = columns <= place < 2 * columns or place - 2 * columns * rows in (1, 2 * columns + 3) if port == 0 else \
            port == 2 and (count - 1) % (4 * columns) == 2 * columns + 1
        if lost and not CONTROL and 4 < time.time() - start < 12:
            dropped[0] += 1
        else:
            send(data)


for port in 0, 2, 4:
    in_background(carry, port)
spawn(f"ffmpeg -v error -re -i clip.ts -c copy -f rtp_mpegts -fec prompeg=l={columns}:d={rows} rtp://127.0.0.1:4000".split()).wait()
whole, ends = b"".join(data for _, data in stream), [0]
sent = []
for _, frame in frames(whole)[:-1]:
    sent.append((stream[ends[-1] // 1316][0], frame))
    ends.append(ends[-1] + len(frame))
result = rig.finish(sent, 3)
lost = [index for index in result.missing if index > 30]
verdict(rig.alive() and len(sent) > 400 and (dropped[0] > 40 or CONTROL) and len(lost) <= rig.excused(),
        f"{dropped[0]} datagrams were lost on the way, which cost {len(lost)} frames; {result}")
