#!/usr/bin/python3 -B
"""One encoder's datagrams come by two raw UDP legs at the same moment. The legs take turns to drop out for 0.5 s, so one always has every
datagram. The stream is ffmpeg's multiplex of two programs, or with `single` one program.
Right outcome: only what all legs lack is lost, so the recording has every packet and no gap is logged. With `control` the legs are RTP."""
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import PACKET, packets, pid

second = "" if "single" in sys.argv[1:] else "-f lavfi -i testsrc=s=320x180:r=25 -map 0 -map 1 -map 2 -program st=0:st=1 -program st=2"
data = sh(f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i anoisesrc=r=48000:seed=1 {second} -t 24 "
          "-c:v libx264 -preset ultrafast -g 30 -b:v 500k -c:a aac -omit_video_pes_length 0 -f mpegts -")
# As ffmpeg does, it flushes after each picture, and sends tables and sound when the next is due.
feed, piece, is_open = [], b"", False
for packet in packets(data):
    if is_open and pid(packet) != 0x100 or is_open and packet[1] & 0x40:
        feed.append((len(feed) / 30, piece))
        piece, is_open = b"", False
    piece, is_open = piece + packet, is_open or pid(packet) == 0x100
kind = "rtp" if CONTROL else "udp"
rig = Chain([f"{kind}://127.0.0.1:5000", f"{kind}://127.0.0.1:5002"], ["recording.ts"])
times = iter(at for at, piece in feed for _ in range(0, len(piece), 1316))
legs, holes = (udp(5000), udp(5002)), [3.01 + 2.31 * turn for turn in range(8)]


def link(datagram):
    now = next(times)
    for number, leg in enumerate(legs):
        if not any(0 <= now - hole < 0.5 for hole in holes[number::2]):
            leg(datagram)


time.sleep(4)
play(feed, rtp(link) if CONTROL else link)
time.sleep(3)
got = Path("recording.ts").read_bytes()
given(rig.alive() and len(got) > len(data) / 2, "the feed did not play")
lacking = [f"{at:.2f}" for at, piece in feed[30:] if piece not in got]
said = sorted({line["message"].split(": ")[-1] for line in rig.log("source", "input_damaged")})
verdict(not lacking, f"one leg always had everything; the recording lacks {(sum(len(piece) for _, piece in feed) - len(got)) // PACKET} "
        f"packets, at {lacking} s; the edge logged {rig.gaps('damaged')} damaged frames, and the source said {said}")
