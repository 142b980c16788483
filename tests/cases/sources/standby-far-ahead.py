#!/usr/bin/python3 -B
"""Both sources get one encoder's stream, but the leader's copy comes 2.5 s later than the standby's, as over a satellite hop or through
an SRT input with a long latency. The leader is killed.

Right outcome: edges see nothing of a takeover with the same encoder, and it costs at most 12 pictures, each logged as a gap.
Control: the leader's copy comes 0.5 s later."""
import itertools
import json
import socket
import struct
import subprocess
import threading
import time

from hosts import DECODER_PORT, INPUT_PORT, CannotJudge, Rig, main

SECONDS, KILL_AT = 30, 18.3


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
    feed, lag = encode(SECONDS), 30 if control else 150
    with Rig(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        got = decoder(rig, "e")
        start_nodes(rig)
        to_leader, to_standby = rtp_to(rig, "s1"), rtp_to(rig, "s2")
        rig.world.kill("s2")
        for n in range(len(feed) + lag):
            rig.wait_until(n / 60)
            if n == lag + 180:
                rig.boot("s2")
            if n == int(KILL_AT * 60):
                if events(rig, "s2", "epoch"):
                    raise CannotJudge("the standby led before the fault")
                gaps_before = logged_gaps(rig, "e")
                rig.world.kill("s1")
            to_leader(feed[n - lag] if n >= lag else b"")
            to_standby(feed[n] if n < len(feed) else b"")
        time.sleep(1.5)
        gaps, excused = logged_gaps(rig, "e") - gaps_before, logged_gaps(rig, "e", "woke too late")
    given = set(map(head, pictures(got)))
    missed = sum(head(picture) not in given for picture in feed[int(KILL_AT * 60) - lag - 72:-2])
    return missed <= 12 + excused, f"the decoder missed {missed} pictures at the takeover, and the edge logged {gaps} as gaps"


if __name__ == "__main__":
    main(check)
