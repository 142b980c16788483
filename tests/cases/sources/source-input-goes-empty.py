#!/usr/bin/python3 -B
"""Two sources get one encoder's stream. From 12 s on, the leader's input holds only null packets and the PCR, as from a muxer that
keeps its rate when it loses its own input. The standby's input stays sound.

Right outcome: the standby takes over, and from 16 s on the decoder gets at least 95% of the pictures.
Control: the leader's input falls silent instead.
Variants, as a further argument: `other` gives the standby another encoder; `start` gives the leader bare null packets from the start.
"""
import sys
import itertools
import json
import socket
import struct
import subprocess
import threading
import time

from hosts import DECODER_PORT, INPUT_PORT, CannotJudge, Rig, main

SECONDS, FAULT_AT, JUDGED_FROM = 30, 12, 16
NULLS = (b"\x47\x1f\xff\x10" + b"\xff" * 184) * 13
VARIANTS = {word for word in ("other", "start") if word in sys.argv}
sys.argv = [word for word in sys.argv if word not in VARIANTS]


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


def bare_pcr(n, last_picture):
    """ffmpeg's clock starts at 0.7 s. A packet without payload repeats the last counter."""
    counter = [last_picture[at + 3] & 15 for at in range(0, len(last_picture), 188) if pid(last_picture[at:at + 3]) == 0x100][-1]
    pcr = 63000 + 1500 * n
    return (bytes([0x47, 1, 0, 0x20 | counter, 183, 0x10]) + (pcr << 15 | 0x7E00).to_bytes(6, "big")).ljust(188, b"\xff")


def check(control):
    spare = feed = encode(SECONDS)
    if "other" in VARIANTS:
        spare = encode(SECONDS, sound="anoisesrc=r=48000:seed=2", options="-g 60 -b:v 500k -c:a mp2 -output_ts_offset 500")
    sound = 0 if "start" in VARIANTS else FAULT_AT * 60
    with Rig(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        got = decoder(rig, "e")
        start_nodes(rig)
        to_leader, to_standby = rtp_to(rig, "s1"), rtp_to(rig, "s2")
        for n, (picture, spare_picture) in enumerate(zip(feed, spare)):
            rig.wait_until(n / 60)
            if n == sound > 0 and events(rig, "s2", "epoch"):
                raise CannotJudge("the standby led before the fault")
            if n == FAULT_AT * 60:
                stalls_before = len(events(rig, "e", "stall"))
            if n < sound:
                to_leader(picture)
            elif not control:
                to_leader((bare_pcr(n, feed[sound - 1]) if sound else b"") + NULLS)
            to_standby(spare_picture)
        takeovers, stalls = len(events(rig, "s2", "epoch")), len(events(rig, "e", "stall")) - stalls_before
        time.sleep(2)
    owed, given = spare[JUDGED_FROM * 60:], set(map(head, pictures(got)))
    missed = sum(head(picture) not in given for picture in owed)
    return missed <= len(owed) / 20, f"the decoder missed {missed} of {len(owed)} pictures; {takeovers} takeovers, {stalls} stalls logged"


if __name__ == "__main__":
    main(check)
