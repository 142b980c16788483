#!/usr/bin/python3 -B
"""Two sources on two continents get the same ten RTP streams. Now and then an encoder stalls for 150 to 500 ms between two datagrams
of a frame, on its way to both sources or to the second alone. Nothing is lost, and no node fails.

Right outcome: the decoders get the encoders' frames unchanged, in rising order, and none twice.
Control: the encoders do not stall."""
import itertools, random, socket, subprocess, threading, time

from tests.rig.case import SEED, main
from tests.rig.internet.ports import DECODER_PORT, INPUT_PORT
from tests.rig.internet.real_pictures import decoder
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import head, pictures, rtp_header

SECONDS, UNEVEN_FROM, FEEDS, LONGEST_HOLD_S = 72, 7, "abcdefghij", 0.25


def encoder(rig, index, feed, stalls):
    chance, numbers = random.Random(100 * SEED + index), itertools.count(100)
    senders = [rig.open_socket(source, socket.SOCK_DGRAM) for source in rig.sources]
    for n, picture in enumerate(feed):
        is_held = n > UNEVEN_FROM * 60 and chance.random() < 0.05
        rig.wait_until(n / 60 + (chance.uniform(0, LONGEST_HOLD_S) if is_held else 0))
        for at in range(0, len(picture), 1316):
            header = rtp_header(next(numbers))
            for sender in senders:
                if stalls and n > UNEVEN_FROM * 60 and at and chance.random() < 0.05:
                    time.sleep(chance.uniform(0.15, 0.5))
                sender.sendto(header + picture[at:at + 1316], ("127.0.0.1", INPUT_PORT + 10 * index))


def check(control):
    sound = "sine=f=400:r=48000"
    feed = pictures(subprocess.run(f"ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=60 -f lavfi -i {sound} -t {SECONDS} -threads 1 -c:v libx264 "
                                   "-preset ultrafast -g 60 -b:v 150k -c:a mp2 -b:a 192k -pes_payload_size 0 -omit_video_pes_length 0 -f mpegts -".split(),
                                   check=True, stdout=subprocess.PIPE).stdout)
    with Tournament(sources={"s1": "na", "s2": "as"}, relays={"r1": "na"}, edges={"e": "na"}, feeds=dict.fromkeys(FEEDS, 1), lossy=True) as rig:
        got = [decoder(rig, "e", DECODER_PORT + 10 * index) for index in range(len(FEEDS))]
        rig.start_nodes(rtp_in=True)
        encoders = [threading.Thread(target=encoder, args=(rig, index, feed, not control), daemon=True) for index in range(len(FEEDS))]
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


main(check)
