"""An encoder whose frame sizes follow a function, and the decoders that know its frames."""

import multiprocessing
import os
import socket
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess

import numpy as np

from ..case import SEED
from ..sockets import receive_stamped, stamp_arrivals
from ..threads import in_background
from ..ts import DATAGRAM, PACKET, PAT, PMT_PID, pcr_field, stamp_field, table_packet
from .playout import Playout
from .ports import DECODER_PORT, INPUT_PORT
from .world import World

# Gives a frame's size in bytes, and whether it is a keyframe.
Shape = Callable[[int], tuple[float, bool]]
_PMT = bytes([2, 0xB0, 18, 0, 1, 0xC1, 0, 0, 0xE1, 0, 0xF0, 0, 0x1B, 0xE1, 0, 0xF0, 0])
_TAG_AT = 180  # A video packet ends in its own number, seven bits to a byte.


def steady(mbps: float, frame: int, fps: int = 60, weight: int = 6) -> tuple[float, bool]:
    """The shape of a steady feed with one keyframe a second."""
    is_key = frame % fps == 0
    return mbps * 1e6 / 8 / (fps - 1 + weight) * (weight if is_key else 1), is_key


def _opening(pcr: int, is_key: bool) -> list[int]:
    """What follows the header of a frame's first packet."""
    pes = [0, 0, 1, 0xE0, 0, 0, 0x84, 0x80, 5, *stamp_field(2, pcr + 9000)]
    h264 = [0, 0, 0, 1, 9, 0xF0, 0, 0, 0, 1, 0x65 if is_key else 0x41]
    return [7, *pcr_field(pcr, is_key), *pes, *h264]


class Feed:
    """A stream like the probe's: H.264's framing around random contents."""

    def __init__(self, shape: Shape, seconds: float, fps: int, first_pcr: int) -> None:
        draw = np.random.default_rng(SEED)
        shapes = [shape(n) for n in range(int(seconds * fps))]
        sizes = [size / PACKET * (1 if key else draw.lognormal(-0.026, 0.23)) for size, key in shapes]
        self.fps = fps
        self.counts = np.array([max(1, int(size)) for size in sizes])
        self.starts = np.concatenate([[0], np.cumsum(self.counts)])
        numbers = np.arange(int(self.starts[-1]))
        self.video = np.random.default_rng().integers(128, 256, (len(numbers), PACKET), np.uint8)
        self.video[:, :3], self.video[:, 3] = (0x47, 1, 0), 0x10 | numbers & 15
        for i in range(8):
            self.video[:, _TAG_AT + i] = 0x80 | numbers >> 7 * i & 127
        self.tables: list[bytes] = []
        counter = 0
        for n, (_, is_key) in enumerate(shapes):
            opening = _opening((first_pcr + round(n * 90000 / fps)) % 2**33, is_key)
            first = self.video[self.starts[n]]
            first[1] |= 0x40
            first[3] |= 0x20
            first[4 : 4 + len(opening)] = opening
            if is_key or n % 6 == 0:
                pat, pmt = table_packet(0, counter, PAT), table_packet(PMT_PID, counter, _PMT)
                self.tables.append(pat + pmt)
                counter += 1
            else:
                self.tables.append(b"")

    def send(self, begin: float, senders: list[socket.socket]) -> None:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(5))
        for n, tables in enumerate(self.tables):
            data = tables + self.video[self.starts[n] : self.starts[n + 1]].tobytes()
            time.sleep(max(0, begin + n / self.fps - time.time()))
            for at in range(0, len(data), DATAGRAM):
                for sender in senders:
                    sender.sendto(data[at : at + DATAGRAM], ("127.0.0.1", INPUT_PORT))

    def start(self, world: World, hosts: list[str], begin: float) -> BaseProcess:
        """Sends it from a process of its own, which the case's threads cannot hold up."""
        senders = [world.open_socket(host, socket.SOCK_DGRAM) for host in hosts]
        forking = multiprocessing.get_context("fork")
        process = forking.Process(target=self.send, args=(begin, senders), daemon=True)
        process.start()
        return process


class ShapedProbe:
    """Does for a `Feed` what the probe does for its own stream."""

    def __init__(self, world: World, feed: Feed, inputs: list[str], edges: list[str]) -> None:
        self._feed = feed
        self.begin = time.time() + 0.3
        self._encoder = feed.start(world, inputs, self.begin)
        # By edge: each datagram, and when it came.
        self.seen: dict[str, list[tuple[float, bytes]]] = {edge: [] for edge in edges}
        for edge in edges:
            listener = world.listen(edge, DECODER_PORT)
            stamp_arrivals(listener)
            in_background(self._decode, listener, edge)

    def _decode(self, listener: socket.socket, edge: str) -> None:
        while True:
            self.seen[edge].append(receive_stamped(listener))

    def finish(self, zero: float, latency_s: float) -> tuple[Playout, list[str]]:
        self._encoder.join()
        feed, played, faults = self._feed, {}, []
        for edge in self.seen:
            seen = self.seen[edge][:]
            rows = np.frombuffer(b"".join(data for _, data in seen), np.uint8).reshape(-1, PACKET)
            times = np.repeat([at for at, _ in seen], [len(data) // PACKET for _, data in seen])
            is_video = (rows[:, 1] & 31 == 1) & (rows[:, 2] == 0)
            rows, times = rows[is_video], times[is_video] - zero
            numbers = ((rows[:, _TAG_AT:].astype(np.int64) & 127) << 7 * np.arange(8)).sum(axis=1)
            if len(numbers) and (
                numbers.max() >= len(feed.video)
                or (feed.video[numbers] != rows).any()
                or (np.diff(numbers) <= 0).any()
            ):
                faults.append(f"{edge} gave corrupt, repeated or disordered packets")
            of_frame = np.searchsorted(feed.starts, numbers, "right") - 1
            frames, first, counts = np.unique(of_frame, return_index=True, return_counts=True)
            whole = counts == feed.counts[frames]
            if not whole[:-1].all():
                faults.append(f"{edge} gave {(~whole[:-1]).sum()} partial frames")
            played[edge] = dict(zip(frames[whole].tolist(), times[first[whole]].tolist()))
        captured = [self.begin - zero + n / feed.fps for n in range(len(feed.counts))]
        return Playout(captured, played, latency_s), faults
