#!/usr/bin/python3 -B
"""One source with an RTP input. Every two seconds the encoder itself skips four pictures, as one that is short of time does. Half a
second after each skip, the input drops out for three whole pictures, which the RTP numbers show.

Right outcome: the lost pictures are logged as gaps, and no HLS part that lacks them is served.
Control: the encoder skips nothing."""
import re, threading, time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.real_pictures import encode_pictures, rtp_to
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import head, pictures

SECONDS, LOSSES_FROM = 26, 8


def check(control):
    times = [n for n in range(SECONDS * 60) if control or not 14 <= n % 120 <= 17]
    skip = "" if control else r"-vf select=not(between(mod(n\,120)\,14\,17)) -vsync vfr"
    feed = encode_pictures(SECONDS, options=f"{skip} -g 60 -b:v 600k -c:a mp2")
    lost = {index for index, n in enumerate(times) if n > LOSSES_FROM * 60 and 52 <= n % 120 <= 54}
    number, served = {head(picture): index for index, picture in enumerate(feed)}, {}
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        def view():
            while rig.now() < SECONDS - 1:
                time.sleep(0.3)
                playlist = (rig.view("e", "/live.m3u8") or b"").decode()
                for name in re.findall(r'EXT-X-PART:DURATION=[\d.]+,URI="([^"]+)"(?!.*GAP)', playlist):
                    if name not in served and (part := rig.view("e", "/" + name)):
                        served[name] = [number.get(head(picture), -1) for picture in pictures(part)]

        rig.start_nodes(rtp_in=True, viewers=("e",))
        send = rtp_to(rig, "s1")
        threading.Thread(target=view, daemon=True).start()
        for index, (n, picture) in enumerate(zip(times, feed)):
            rig.wait_until(n / 60)
            if n == LOSSES_FROM * 60:
                logged_before = rig.logged_gaps("e")
            send(picture, is_lost=index in lost)
        time.sleep(2)
        logged = rig.logged_gaps("e") - logged_before
    if len(feed) != len(times) or len(served) < 40:
        raise CannotJudge(f"{len(feed)} pictures were made of {len(times)}, and {len(served)} parts were served")
    holes = sum(after > before + 1 for part in served.values() for before, after in zip(part, part[1:]))
    return logged >= len(lost) and not holes, (f"the input lost {len(lost)} pictures, and the edge logged {logged} frames as gaps; "
                                               f"{holes} HLS parts were served with a hole")


main(check)
