#!/usr/bin/python3 -B
"""One source with an RTP input. Every two seconds the encoder itself skips four pictures, as one that is short of time does. Half a
second after each skip, the input drops out for three whole pictures, which the RTP numbers show.

Right outcome: the lost pictures are logged as gaps, and no HLS part that lacks them is served.
Control: the encoder skips nothing."""
import re
import itertools
import json
import socket
import struct
import subprocess
import threading
import time

from hosts import DECODER_PORT, INPUT_PORT, CannotJudge, Rig, main

SECONDS, LOSSES_FROM = 26, 8


def pid(packet):
    return (packet[1] & 31) << 8 | packet[2]


def pictures(data):
    """The stream, cut at the start of each picture."""
    starts = [at for at in range(0, len(data), 188) if data[at + 1:at + 3] == b"\x41\x00"]
    return [bytes(data[begin:end]) for begin, end in zip([0] + starts[1:], starts[1:] + [len(data)])]


def encode(seconds, video="testsrc2=s=320x180:r=60", sound="anoisesrc=r=48000:seed=1", options="-g 60 -b:v 600k -c:a mp2"):
    return pictures(subprocess.run(f"ffmpeg -v error -f lavfi -i {video} -f lavfi -i {sound} -t {seconds} -threads 1 -c:v libx264 -preset ultrafast "
                                   f"{options} -omit_video_pes_length 0 -f mpegts -".split(), check=True, stdout=subprocess.PIPE).stdout)


def head(picture):
    """The packet that holds its time stamp."""
    return next((picture[at:at + 188] for at in range(0, len(picture), 188) if picture[at + 1:at + 3] == b"\x41\x00"), b"")


def start_nodes(rig, **more):
    """With an RTP input at each source, and without the rig's own encoder."""
    rig.world.start_feed = lambda *_: rig.zero
    rig.start(seconds=0, rtp_in=True, **more)


def rtp_to(rig, source, ssrc=7):
    sender, numbers = rig.open_socket(source, socket.SOCK_DGRAM), itertools.count(100)

    def send(picture, is_lost=False):
        for at in range(0, len(picture), 1316):
            header = struct.pack(">BBHII", 0x80, 33, next(numbers) & 0xFFFF, int(time.time() * 90000) & 0xFFFFFFFF, ssrc)
            if not is_lost:
                sender.sendto(header + picture[at:at + 1316], ("127.0.0.1", INPUT_PORT))
    return send


def decoder(rig, edge):
    listener, data = rig.listen(edge, DECODER_PORT), bytearray()

    def receive():
        while True:
            data.extend(listener.recv(2048))
    threading.Thread(target=receive, daemon=True).start()
    return data


def events(rig, node, name):
    lines = (rig.dir / f"{node}.log").read_text().splitlines()
    return [event for event in (json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")) if event["event"] == name]


def logged_gaps(rig, edge, cause=""):
    return sum(gap["last"] - gap["first"] + 1 for gap in events(rig, edge, "gap") if cause in gap["cause"])


def check(control):
    times = [n for n in range(SECONDS * 60) if control or not 14 <= n % 120 <= 17]
    skip = "" if control else r"-vf select=not(between(mod(n\,120)\,14\,17)) -vsync vfr"
    feed = encode(SECONDS, options=f"{skip} -g 60 -b:v 600k -c:a mp2")
    lost = {index for index, n in enumerate(times) if n > LOSSES_FROM * 60 and 52 <= n % 120 <= 54}
    number, served = {head(picture): index for index, picture in enumerate(feed)}, {}
    with Rig(sources={"s1": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        def view():
            while rig.now() < SECONDS - 1:
                time.sleep(0.3)
                playlist = (rig.view("e", "/live.m3u8") or b"").decode()
                for name in re.findall(r'EXT-X-PART:DURATION=[\d.]+,URI="([^"]+)"(?!.*GAP)', playlist):
                    if name not in served and (part := rig.view("e", "/" + name)):
                        served[name] = [number.get(head(picture), -1) for picture in pictures(part)]

        start_nodes(rig, viewers=("e",))
        send = rtp_to(rig, "s1")
        threading.Thread(target=view, daemon=True).start()
        for index, (n, picture) in enumerate(zip(times, feed)):
            rig.wait_until(n / 60)
            if n == LOSSES_FROM * 60:
                logged_before = logged_gaps(rig, "e")
            send(picture, is_lost=index in lost)
        time.sleep(2)
        logged = logged_gaps(rig, "e") - logged_before
    if len(feed) != len(times) or len(served) < 40:
        raise CannotJudge(f"{len(feed)} pictures were made of {len(times)}, and {len(served)} parts were served")
    holes = sum(after > before + 1 for part in served.values() for before, after in zip(part, part[1:]))
    return logged >= len(lost) and not holes, (f"the input lost {len(lost)} pictures, and the edge logged {logged} frames as gaps; "
                                               f"{holes} HLS parts were served with a hole")


if __name__ == "__main__":
    main(check)
