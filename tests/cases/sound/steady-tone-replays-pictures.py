#!/usr/bin/python3 -B
"""Two sources on two continents get the same RTP streams, over an ordinary lossy path between them. Each of ten feeds is a moving
picture with a steady 400 Hz tone, so that its sound packets recur every 0.48 s. Each encoder is uneven: about three times a second it
holds a picture back by up to 250 ms, and then catches up. No input datagram is lost, doubled or out of order, and no node fails.

Right outcome: the decoders get the encoders' frames unchanged, in rising order, and none twice.
Control: the sound is noise."""
import random
import itertools
import socket
import struct
import subprocess
import threading
import time

from hosts import DECODER_PORT, INPUT_PORT, SEED, Rig, main

SECONDS, UNEVEN_FROM, FEEDS, LONGEST_HOLD_S = 72, 7, "abcdefghij", 0.25


def pictures(data):
    """The stream, cut at the start of each picture."""
    starts = [at for at in range(0, len(data), 188) if data[at + 1:at + 3] == b"\x41\x00"]
    return [bytes(data[begin:end]) for begin, end in zip([0] + starts[1:], starts[1:] + [len(data)])]


def head(picture):
    """The packet that holds its time stamp."""
    return next((picture[at:at + 188] for at in range(0, len(picture), 188) if picture[at + 1:at + 3] == b"\x41\x00"), b"")


def encoder(rig, index, feed):
    chance, numbers = random.Random(100 * SEED + index), itertools.count(100)
    senders = [rig.open_socket(source, socket.SOCK_DGRAM) for source in rig.sources]
    for n, picture in enumerate(feed):
        is_held = n > UNEVEN_FROM * 60 and chance.random() < 0.05
        rig.wait_until(n / 60 + (chance.uniform(0, LONGEST_HOLD_S) if is_held else 0))
        for at in range(0, len(picture), 1316):
            header = struct.pack(">BBHII", 0x80, 33, next(numbers) & 0xFFFF, int(time.time() * 90000) & 0xFFFFFFFF, 7)
            for sender in senders:
                sender.sendto(header + picture[at:at + 1316], ("127.0.0.1", INPUT_PORT + 10 * index))


def decoder(listener, data):
    while True:
        data.extend(listener.recv(2048))


def check(control):
    sound = "anoisesrc=r=48000:seed=1" if control else "sine=f=400:r=48000"
    feed = pictures(subprocess.run(f"ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=60 -f lavfi -i {sound} -t {SECONDS} -threads 1 -c:v libx264 "
                                   "-preset ultrafast -g 60 -b:v 150k -c:a mp2 -b:a 192k -pes_payload_size 0 -omit_video_pes_length 0 -f mpegts -".split(),
                                   check=True, stdout=subprocess.PIPE).stdout)
    with Rig(sources={"s1": "na", "s2": "as"}, relays={"r1": "na"}, edges={"e": "na"}, feeds=dict.fromkeys(FEEDS, 1), lossy=True) as rig:
        got = [bytearray() for _ in FEEDS]
        for index, data in enumerate(got):
            threading.Thread(target=decoder, args=(rig.listen("e", DECODER_PORT + 10 * index), data), daemon=True).start()
        rig.world.start_feed = lambda *_: rig.zero  # the encoders below take the place of the rig's own
        rig.start(seconds=0, rtp_in=True)
        encoders = [threading.Thread(target=encoder, args=(rig, index, feed), daemon=True) for index in range(len(FEEDS))]
        for thread in encoders:
            thread.start()
        for thread in encoders:
            thread.join()
        time.sleep(2)

    number, given, twice, changed, back = {head(picture): n for n, picture in enumerate(feed)}, 0, 0, 0, []
    for data in got:
        order = [number.get(head(picture), -1) for picture in pictures(data)]
        given, twice = given + len(order), twice + len(order) - len(set(order))
        changed += sum(picture != feed[n] for n, picture in zip(order, pictures(data)))
        back += [f"{after} after {before}" for before, after in zip(order, order[1:]) if after <= before]
    return (given > 0.8 * len(FEEDS) * len(feed) and not back and not changed,
            f"the decoders got {given} frames, {twice} of them twice and {changed} changed; the order went back {len(back)} times {back[:5]}")


if __name__ == "__main__":
    main(check)
