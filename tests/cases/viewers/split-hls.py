#!/usr/bin/python3 -B
"""Two regions each have a source, a relay and two edges, and the sources have the same encoder. Five times, the regions
are split for 10 s, and in each split the far source reboots. A viewer in each region fetches every HLS segment.

Right outcome: no segment's content is listed under two media sequence numbers, and no name has two contents. Otherwise
a player that changes edge, or a cache in front of both, repeats or skips video.
Control: the same splits, with no reboot."""
import hashlib, re, time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from urllib.parse import urljoin

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS = [12, 32, 52, 72, 92]
# The far side stalls from each reboot until the split heals, so the run is that much longer.
SECONDS, SPLIT_S, REBOOT_AFTER_S = 160, 10, 3
FAR_SIDE = ["s2", "r2", "eeu", "eeu2"]
VIEWED = ("ena", "eeu")
PLAYLIST = "/live.m3u8"
FEWEST_SHARED = 80  # of about 120 segments; with fewer there is too little to compare


def watch(rig, edge, over):
    """Returns the digest of each segment that the edge served, by its number and name."""
    segments = {}
    while not over.is_set():
        playlist = (rig.view(edge, PLAYLIST) or b"").decode()
        sequence = re.search(r"#EXT-X-MEDIA-SEQUENCE:(\d+)", playlist)
        names = [line for line in playlist.splitlines() if line and not line.startswith("#")]
        for number, name in enumerate(names, int(sequence[1]) if sequence else 0):
            if (number, name) not in segments and (content := rig.view(edge, urljoin(PLAYLIST, name))):
                segments[number, name] = hashlib.sha256(content).digest()
        time.sleep(0.4)
    return segments


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"},
                    edges={"ena": "na", "ena2": "na", "eeu": "eu", "eeu2": "eu"}, feeds={"a": 4}, lossy=True) as rig:
        rig.start(SECONDS, viewers=VIEWED, rtp_in=True)
        over = Event()
        with ThreadPoolExecutor(len(VIEWED)) as threads:
            viewers = [threads.submit(watch, rig, edge, over) for edge in VIEWED]
            try:
                for start in ROUNDS:
                    rig.wait_until(start)
                    rig.split(FAR_SIDE)
                    if not control:
                        rig.wait_until(start + REBOOT_AFTER_S)
                        rig.reboot(["s2"], down_s=0.5)
                    rig.wait_until(start + SPLIT_S)
                    rig.heal(FAR_SIDE)
                rig.finish()
            finally:
                over.set()
        near, far = (viewer.result() for viewer in viewers)

    numbers_of, contents_of = defaultdict(set), defaultdict(set)
    for (number, name), content in [*near.items(), *far.items()]:
        numbers_of[content].add(number)
        contents_of[name].add(content)
    renumbered = sum(len(numbers) > 1 for numbers in numbers_of.values())
    ambiguous = sum(len(contents) > 1 for contents in contents_of.values())
    shared = len(set(near.values()) & set(far.values()))
    good = renumbered == 0 and ambiguous == 0 and shared >= FEWEST_SHARED
    return rig.verdict(good, f"{renumbered} of {len(numbers_of)} segments under two numbers and {ambiguous} names with two "
                             f"contents (none allowed); both edges served {shared} (at least {FEWEST_SHARED})")


main(check)
