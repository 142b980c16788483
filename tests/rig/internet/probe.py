"""Runs native/probe.cpp, which is a steady encoder and every edge's decoder, and reads its record."""

from pathlib import Path

import numpy as np

from .. import native
from .playout import Playout
from .world import World

FPS = 60
_KEYFRAME_WEIGHT, _SIZE_SPREAD = 6, 0.23
_WHOLE = 1
Place = tuple[str, int]  # A host, and a port on its loopback.


class Probe:
    def __init__(
        self,
        world: World,
        record: Path,
        mbps: float,
        seconds: float,
        seed: int,
        inputs: list[Place],
        outputs: list[Place],
    ) -> None:
        self._record, self._edges = record, [edge for edge, _ in outputs]
        words = [native.build("probe"), record, seconds, mbps, FPS, FPS]
        words += [_KEYFRAME_WEIGHT, _SIZE_SPREAD, seed]
        for kind, places in (("in", inputs), ("out", outputs)):
            words += [f"{kind}:{world.netns(host)}:{port}" for host, port in places]
        self._process = world.start_helper(list(map(str, words)))
        assert self._process.stdout
        self.begin = int(self._process.stdout.readline()) / 1e9

    def finish(self, zero: float, latency_s: float) -> tuple[Playout, list[str]]:
        """Waits for the last frame. Returns what was played, and what no edge may ever do."""
        assert self._process.wait() == 0
        raw = np.fromfile(self._record, dtype=np.int64)
        frames, edges, timer_late_ns = raw[:3]
        print(f"the encoder's timer woke at most {timer_late_ns / 1e6:.1f} ms late")
        sent, seen, counts = np.split(raw[3:], [frames, frames + 4 * frames * edges])
        first, _, state, _ = seen.reshape(edges, frames, 4).transpose(2, 0, 1)
        captured, came = (self.begin - zero + (ns - sent[0]) / 1e9 for ns in (sent, first))
        played, faults = {}, []
        for row, edge in enumerate(self._edges):
            whole = (state[row] == _WHOLE).nonzero()[0]
            played[edge] = dict(zip(whole.tolist(), came[row, whole].tolist()))
            corrupt, disordered, _ = counts.reshape(edges, 3)[row]
            if corrupt or disordered:
                faults.append(f"{edge} gave {corrupt} corrupt and {disordered} repeated or "
                              "disordered packets")
        return Playout(captured.tolist(), played, latency_s), faults
