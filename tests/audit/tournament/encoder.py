"""One feed's encoder, in a process of its own. It notes each frame that it sends."""

import itertools
import marshal
import mmap
import os
import socket
import time
from dataclasses import dataclass
from pathlib import Path

from tests.rig.internet.ports import INPUT_PORT, PORTS_A_FEED
from tests.rig.internet.recorded.encoder import CUT, LIFE, STOPPED
from tests.rig.ts import DATAGRAM, rtp_header

from .damage import Damage
from .stream import FPS, Muxer, read_frame


@dataclass
class Encoder:
    """The second encoder of a feed has a `number` that is 100 higher."""

    number: int
    mbps: float
    senders: dict[int, socket.socket]  # By the source's place in the list.
    flags: mmap.mmap
    damage: Damage | None = None

    def run(self, zero: float, path: Path) -> None:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(30))
        feed = self.number % 100
        notes, life, sequence = path.open("wb", 0), -1, itertools.count()
        to = "127.0.0.1", INPUT_PORT + PORTS_A_FEED * feed
        for picture in itertools.count(7 * feed):
            due = zero + feed * 0.0013 + picture / FPS
            if self.flags[STOPPED]:
                time.sleep(max(0, due - time.time()))
                continue
            opening = b""
            if self.flags[LIFE] != life:
                life, first = self.flags[LIFE], picture
                muxer = Muxer(self.number, self.mbps, life, swaps=feed == 1)
                opening = muxer.tables()
            data, cue = muxer.frame(picture, (picture - first) % FPS == 0)
            stream = opening + (self.damage.of_frame(picture, data, muxer) if self.damage else data)
            pieces = (stream[at : at + DATAGRAM] for at in range(0, len(stream), DATAGRAM))
            datagrams = [rtp_header(next(sequence), 7 + life, due) + piece for piece in pieces]
            if self.damage:
                datagrams = self.damage.of_datagrams(picture, datagrams)
            time.sleep(max(0, due - time.time()))
            left = 0.0
            for datagram in datagrams:
                for source, sender in self.senders.items():
                    if not self.flags[CUT + source]:
                        sender.sendto(datagram, to)
                left = left or time.time()
            frame = read_frame(due - zero, data)
            marshal.dump((tuple(frame), left - due, life, cue and tuple(cue)), notes)
