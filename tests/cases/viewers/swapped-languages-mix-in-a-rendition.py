#!/usr/bin/env python3
"""In the middle of a segment, a new PMT says that French and Spanish have changed PIDs.
Right outcome: from then on the French rendition has none of the old PID's sound. With `control` the PMT stays as it was."""
import re

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.multiplex import FPS, SOUND_PIDS, multiplex
from tests.rig.loopback.viewers import get
from tests.rig.ts import PMT_PID, frames, packets, payload, pid, table_packet

SWAP = 8 * FPS + 4


def swapped(packet):
    if pid(packet) != PMT_PID:
        return packet
    section = payload(packet)[1:]
    section = re.sub(b"fra|spa", lambda found: b"spa" if found[0] == b"fra" else b"fra", section[: section[2] - 1])
    return table_packet(PMT_PID, packet[3], section[:5] + b"\xc3" + section[6:])


feed = frames(multiplex(13))
if not CONTROL:
    feed[SWAP:] = [(at, b"".join(map(swapped, packets(data)))) for at, data in feed[SWAP:]]
later = packets(b"".join(data for _, data in feed[SWAP:]))
announced = next(at for at, packet in enumerate(later) if pid(packet) == PMT_PID)
spanish = {packet for packet in later[announced:] if pid(packet) == SOUND_PIDS["spa" if CONTROL else "fra"] and packet[1] & 0x40}
Chain()
play(feed, udp())
names = re.findall(r"^[^#\n].*", (get("~sound-fra/segments.m3u8") or b"").decode(), re.M)
given(len(names) >= 5, f"the rendition lists only {names}")
wrong = spanish & {packet for name in names for packet in packets(get(f"~sound-fra/{name}") or b"")}
verdict(not wrong, f"the French rendition has {len(wrong)} pieces of Spanish")
