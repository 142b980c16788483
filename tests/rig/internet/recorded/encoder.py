"""One feed's encoder. It runs in a process of its own, and notes each frame that it sends."""

import itertools
import marshal
import mmap
import os
import random
import socket
import time
import zlib
from pathlib import Path

from ...ts import DATAGRAM, rtp_header
from ..ports import INPUT_PORT, PORTS_A_FEED
from ..probe import FPS
from .frames import Muxer

# Places in the memory that the case shares with it: whether it is stopped, how often it has restarted,
# and from CUT on, whether each source's input is cut.
STOPPED, LIFE, CUT = range(3)


def encode(
    index: int, mbps: float, zero: float, senders: list[socket.socket], flags: mmap.mmap, path: Path, is_rtp: bool
) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(30))
    draw, out, life = random.Random(index), open(path, "wb", 0), -1
    # No two feeds have their pictures, or their keyframes, at the same moment.
    begin, first_frame = zero + index * 0.0037, 13 * index
    to = "127.0.0.1", INPUT_PORT + PORTS_A_FEED * index
    for n in itertools.count():
        if flags[STOPPED] or n < first_frame:
            time.sleep(max(0, begin + n / FPS - time.time()))
            continue
        lead = b""
        if flags[LIFE] != life:
            life, first, number = flags[LIFE], n, draw.randrange(65536)
            muxer = Muxer(index, mbps, draw.randrange(1 << 32))
            lead = muxer.tables()
        is_key = (n - first) % FPS == 0
        data = muxer.frame(n, is_key)
        time.sleep(max(0, begin + n / FPS - time.time()))
        now, stream = time.time(), lead + data
        for at in range(0, len(stream), DATAGRAM):
            datagram = rtp_header(number, 7 + life, now) * is_rtp + stream[at : at + DATAGRAM]
            number += 1
            for source, sender in enumerate(senders):
                if not flags[CUT + source]:
                    sender.sendto(datagram, to)
        marshal.dump((n, now, zlib.crc32(data), len(data), is_key, life), out)
