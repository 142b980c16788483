"""A chain under load whose nodes are upgraded, with every kind of output that should not notice."""

import json
import time
from pathlib import Path

from ... import case
from ...ts import Frames
from ..chain import Chain
from ..clips import looped
from ..decoders import Result, Sink
from ..desk import PATIENCE_S
from ..encoders import encode
from ..sandbox import sh, spawn
from ..successors import running

LATER = str(Path(case.BIN).parent / "tests/lockstep-later")


class Upgrades:
    def __init__(self, seconds: int, *outputs: str) -> None:
        self.rtp = Sink(6002)
        self.chain = Chain(outputs=["rtp://127.0.0.1:6002", "match.ts", *outputs])
        self._feed = looped(seconds, 50, 4000)
        self.sent: Frames = encode(self._feed)
        time.sleep(4)

    def upgrade(self, name: str, program: str = LATER) -> tuple[int, str]:
        with open("said", "w") as said:
            code = spawn([program, "upgrade", f"{name}.toml"], stdout=said, stderr=said).wait(PATIENCE_S)
        return code, Path("said").read_text().strip()

    def judge(self) -> tuple[bool, str]:
        while len(self.sent) < len(self._feed):
            time.sleep(0.1)
        chain = self.chain
        result = chain.finish(self.sent, 6)
        chain.sink.data = bytearray(Path("match.ts").read_bytes())
        recorded = Result(self.sent, chain.sink)
        numbers = [int.from_bytes(self.rtp.data[at + 2 : at + 4], "big") for at in self.rtp.offsets]
        steps = sum((after - before) % 65536 != 1 for before, after in zip(numbers, numbers[1:]))
        rows = [json.loads(sh(f"'{case.BIN}' report {name}.toml --json"))["sites"][0] for name in ("source", "edge")]
        billed = [(row["frames_played"], row["frames_missed"], row["unrecorded_seconds"]) for row in rows]
        left = [len(running(name)) for name in chain.nodes]
        late = chain.excused()
        frames = result.sent + 1  # The tables before the first picture are a frame of their own.
        good = (
            not result.foreign and len(result.missing) <= late and steps <= late and chain.gaps() == late
            and not recorded.foreign and not recorded.missing
            and billed == [(frames - late, late, 0)] * 2
            and left == [1] * len(left)
        )
        return good, (
            f"{result}; {late} excused and {chain.gaps()} logged; {steps} steps in RTP; the recording lacks "
            f"{len(recorded.missing)}; played, missed and unrecorded: {billed}; processes: {left}"
        )
