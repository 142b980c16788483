"""Adds to rig.py: an encoder whose frame sizes follow a function, keys in the plan, two input legs, cloned hosts, and the nodes' logs."""
import itertools
import json
import os
import shutil
import socket
import struct
import threading
import time
from collections import deque

import numpy as np

import hosts as base
from hosts import DECODER_PORT, INPUT_PORT, SEED, WRAPPER_PORT, Playout, Rig, to_toml

SO_TIMESTAMPNS = 35
SLOW_PORT = INPUT_PORT + 2


def section(pid, counter, body):
    crc = 0xFFFFFFFF
    for byte in body:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    head = bytes([0x47, 0x40 | pid >> 8, pid & 255, 0x10 | counter & 15, 0])
    return (head + bytes(body) + struct.pack(">I", crc)).ljust(188, b"\xff")


def steady(mbps, frame, fps=60, weight=6):
    """Bytes of a frame, and whether it is a keyframe, with one keyframe a second."""
    key = frame % fps == 0
    return mbps * 1e6 / 8 / (fps - 1 + weight) * (weight if key else 1), key


class Feed:
    """The probe's stream, with `shape(frame)` giving each frame's bytes and keyframe bit."""

    def __init__(self, shape, seconds, fps, first_pcr):
        random = np.random.default_rng(SEED)
        shapes = [shape(n) for n in range(int(seconds * fps))]
        self.fps = fps
        self.counts = np.array([max(1, int(size / 188 * (1 if key else random.lognormal(-0.026, 0.23)))) for size, key in shapes])
        self.starts = np.concatenate([[0], np.cumsum(self.counts)])
        total = int(self.starts[-1])
        video = self.video = np.random.default_rng().integers(128, 256, (total, 188), dtype=np.uint8)
        index = np.arange(total)
        video[:, :3], video[:, 3] = (0x47, 1, 0), 0x10 | index & 15
        for i in range(8):
            video[:, 180 + i] = 0x80 | index >> 7 * i & 127
        self.tables, tables = [], 0
        for n, (_, key) in enumerate(shapes):
            pcr = (first_pcr + round(n * 90000 / fps)) % 2**33
            pts = (pcr + 9000) % 2**33
            head = [7, 0x50 if key else 0x10, pcr >> 25, pcr >> 17, pcr >> 9, pcr >> 1, pcr << 7 | 0x7E, 0, 0, 0, 1, 0xE0, 0, 0, 0x84,
                    0x80, 5, 0x21 | pts >> 29 & 14, pts >> 22, pts >> 14 | 1, pts >> 7, pts << 1 | 1, 0, 0, 0, 1, 9, 0xF0, 0, 0, 0, 1,
                    0x65 if key else 0x41]
            row = video[self.starts[n]]
            row[1] |= 0x40
            row[3] |= 0x20
            row[4:4 + len(head)] = [byte & 255 for byte in head]
            has_tables = key or n % 6 == 0
            self.tables.append(section(0, tables, [0, 0xB0, 13, 0, 1, 0xC1, 0, 0, 0, 1, 0xF0, 0]) + section(
                0x1000, tables, [2, 0xB0, 18, 0, 1, 0xC1, 0, 0, 0xE1, 0, 0xF0, 0, 0x1B, 0xE1, 0, 0xF0, 0]) if has_tables else b"")
            tables += has_tables

    def send(self, begin, senders):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(5))
        for n, tables in enumerate(self.tables):
            data = tables + self.video[self.starts[n]:self.starts[n + 1]].tobytes()
            time.sleep(max(0, begin + n / self.fps - time.time()))
            for at in range(0, len(data), 1316):
                for sender in senders:
                    sender.sendto(data[at:at + 1316], ("127.0.0.1", INPUT_PORT))


class More(Rig):
    """`keys` adds keys to hosts in the plan. `inputs` names further hosts that the encoder sends to."""

    def __init__(self, *args, keys=None, inputs=(), **more):
        super().__init__(*args, **more)
        self.keys, self.inputs, self.logs = keys or {}, list(inputs), {}

    def __exit__(self, *args):
        self.logs = {path.stem: path.read_text() for path in self.dir.glob("*.log")}
        if os.environ.get("KEEP"):
            os.makedirs(os.environ["KEEP"], exist_ok=True)
            for node, text in self.logs.items():
                with open(f"{os.environ['KEEP']}/{node}.log", "w") as file:
                    file.write(f"zero {self.date(0)}\n{text}")
        if getattr(self, "encoder", None):
            os.kill(self.encoder, 9)
            os.waitpid(self.encoder, 0)
        super().__exit__(*args)

    def parent(self, node):
        """The node's main supplier, by its log."""
        lines = [json.loads(line) for line in (self.dir / f"{node}.log").read_text().splitlines() if line.endswith("}")]
        return [line["name"] for line in lines if line.get("event") == "parent"][-1]

    def _write_plan(self, *args):
        super()._write_plan(*args)
        text = (self.dir / "cup.toml").read_text()
        for host, keys in self.keys.items():
            text = text.replace(f'"{host}" = {{', f'"{host}" = {to_toml(keys)[:-1]}, ', 1)
        (self.dir / "cup.toml").write_text(text)

    def start(self, seconds, shape=None, fps=60, first_pcr=900000, **more):
        """With `shape`, there must be one feed, and our own encoder sends it."""
        probe, self.own = self.world.start_feed, None
        if shape:
            self.own = Feed(shape, seconds, fps, first_pcr)
            self.zero = int(time.time()) + 3
            self.world.start_feed = lambda *_: self._start_own()
        else:
            self.world.start_feed = lambda feed, seconds, seed, inputs, outputs: probe(
                feed, seconds, seed, inputs + [(host, INPUT_PORT) for host in self.inputs], outputs)
        super().start(seconds, **more)

    def _start_own(self):
        senders = [self.open_socket(host, socket.SOCK_DGRAM) for host in self.sources + self.inputs]
        self.begin = time.time() + 0.3
        self.encoder = os.fork()
        if self.encoder == 0:
            try:
                self.own.send(self.begin, senders)
            finally:
                os._exit(0)
        self.seen = {edge: [] for edge in self.edges}
        for edge, seen in self.seen.items():
            listener = self.listen(edge, DECODER_PORT)
            listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            threading.Thread(target=self._decode, args=(listener, seen), daemon=True).start()
        return self.begin

    @staticmethod
    def _decode(listener, seen):
        while True:
            data, control, *_ = listener.recvmsg(2048, 64)
            seconds, nanoseconds = struct.unpack("qq", control[0][2])
            seen.append((seconds + nanoseconds / 1e9, data))

    def finish(self):
        if not self.own:
            return super().finish()
        os.waitpid(self.encoder, 0)
        self.encoder = None
        feed, played = self.own, {}
        for edge, seen in self.seen.items():
            seen = seen[:]
            packets = np.frombuffer(b"".join(data for _, data in seen), np.uint8).reshape(-1, 188)
            times = np.repeat([at for at, _ in seen], [len(data) // 188 for _, data in seen]) - self.zero
            is_video = (packets[:, 1] & 31 == 1) & (packets[:, 2] == 0)
            packets, times = packets[is_video], times[is_video]
            index = sum((packets[:, 180 + i].astype(np.int64) & 127) << 7 * i for i in range(8))
            if len(index) and (index.max() >= len(feed.video) or (feed.video[index] != packets).any() or (np.diff(index) <= 0).any()):
                self.faults.append(f"{edge} gave corrupt, repeated or disordered packets")
            frames, first, counts = np.unique(np.searchsorted(feed.starts, index, "right") - 1, return_index=True, return_counts=True)
            whole = counts == feed.counts[frames]
            if not whole[:-1].all():
                self.faults.append(f"{edge} gave {(~whole[:-1]).sum()} partial frames")
            played[edge] = dict(zip(frames[whole].tolist(), times[first[whole]].tolist()))
        self.faults += [f"{node} exited by itself" for node in self.world.running if self.world.has_exited(node)]
        return {next(iter(self.feeds)): Playout([self.begin - self.zero + n / feed.fps for n in range(len(feed.counts))], played)}

    def clone(self, node, host):
        """Starts a copy of the node's folder, key included, on a bystander."""
        if not (self.dir / "hosts" / host).exists():
            shutil.copytree(self.dir / "hosts" / node, self.dir / "hosts" / host, ignore=shutil.ignore_patterns("*.state"))
        self.boot(host)


class TwoLegs:
    """Stands in for the rig's RtpWrapper. `cut` names the sources whose faster leg is out."""

    def __init__(self, rig, _offset):
        self.cut, self.held, self.lag_s = set(), deque(), rig.lag_s
        self.listener = rig.listen(rig.sources[0], WRAPPER_PORT)
        self.senders = {source: rig.open_socket(source, socket.SOCK_DGRAM) for source in rig.sources}
        for job in (self._fast, self._slow):
            threading.Thread(target=job, daemon=True).start()

    def _fast(self):
        for sequence in itertools.count(100):
            payload = self.listener.recv(2048)
            datagram = struct.pack(">BBHII", 0x80, 33, sequence & 0xFFFF, int(time.monotonic() * 90000) & 0xFFFFFFFF, 7) + payload
            self.held.append((time.monotonic() + self.lag_s, datagram))
            for source in self.senders.keys() - self.cut:
                self.senders[source].sendto(datagram, ("127.0.0.1", INPUT_PORT))

    def _slow(self):
        while True:
            time.sleep(max(0, self.held[0][0] - time.monotonic()) if self.held else self.lag_s / 2)
            while self.held and self.held[0][0] <= time.monotonic():
                datagram = self.held.popleft()[1]
                for sender in self.senders.values():
                    sender.sendto(datagram, ("127.0.0.1", SLOW_PORT))


class Legs(More):
    """Each source gets the encoder's RTP on two legs, of which the second is `lag_s` behind. Start it with `rtp_in`."""

    def __init__(self, *args, lag_s=0.12, **more):
        super().__init__(*args, **more)
        self.lag_s, base.RtpWrapper = lag_s, TwoLegs

    def _write_plan(self, *args):
        super()._write_plan(*args)
        plan, leg = self.dir / "cup.toml", '"rtp://127.0.0.1:%d"'
        plan.write_text(plan.read_text().replace(leg % INPUT_PORT, f"{leg % INPUT_PORT}, {leg % SLOW_PORT}"))


def timing(playout, start, end):
    """The least and greatest delay, and the greatest skew, in ms, of the frames due in this time."""
    delays = [[(times[n] - playout.captured[n]) * 1e3 for times in playout.played.values() if n in times] for n in playout.due(start, end)]
    delays = [one for one in delays if one]
    if not delays:
        return 0, 0, 0
    return round(min(map(min, delays)), 1), round(max(map(max, delays)), 1), round(max(max(one) - min(one) for one in delays), 1)


def gaps(playout, edge, start, end):
    """Runs of missed frames, as (when the first was due, how many)."""
    runs, last = [], None
    for n in playout.due(start, end):
        if n not in playout.played[edge]:
            if last != n - 1:
                runs.append([round(playout.captured[n] + base.LATENCY_S, 2), 0])
            runs[-1][1] += 1
            last = n
    return runs
