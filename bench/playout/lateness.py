#!/usr/bin/env python3
"""Runs a scenario on real processes with a probe in each edge, and then as many bare writers.

It prints how long after their deadlines frames were written, beside that floor. Other arguments go
to `lockstep-lab run`. Build the targets `programs`, `lockstep-probed` and `bare-writers` first.
"""

import argparse
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

BUILD = Path(__file__).resolve().parents[2] / "build"
WARM_UP_S = 3
WINDOW_MS = 7.5


class Release(NamedTuple):
    due_s: float
    woke_ms: float
    began_ms: float
    ended_ms: float
    is_skipped: float
    is_own_thread: float
    wake_ups: float


def read_edge(file: Path) -> list[Release]:
    # A kill can cut the last line short.
    releases = [Release(*map(float, line.split())) for line in file.read_text().splitlines()[:-1]]
    return [one for one in releases if one.due_s > releases[0].due_s + WARM_UP_S]


def run_edges(lab_arguments: list[str]) -> list[list[Release]]:
    with tempfile.TemporaryDirectory() as programs, tempfile.TemporaryDirectory() as notes:
        # The lab runs the programs that lie beside it.
        for file in (BUILD / "lockstep-lab", *BUILD.glob("*.so")):
            shutil.copy(file, programs)
        shutil.copy(BUILD / "lockstep-probed", f"{programs}/lockstep")
        command = [f"{programs}/lockstep-lab", "run", *lab_arguments]
        subprocess.run(command, env=os.environ | {"LOCKSTEP_PROBE": notes}, check=False)
        return [edge for edge in map(read_edge, Path(notes).iterdir()) if len(edge) > 1]


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def show(name: str, values_ms: list[float]) -> None:
    figures = "".join(f"{1000 * quantile(values_ms, share):8.0f}" for share in (0.5, 0.99, 0.999, 1))
    print(f"{name:24}{figures}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--mbps", type=float, default=8)
    options, others = parser.parse_known_args()

    edges = run_edges([*others, "--seconds", str(options.seconds), "--set", f"feed.mbps={options.mbps}"])
    if not edges:
        raise SystemExit("No edge played.")
    command = [str(word) for word in (BUILD / "bare-writers", len(edges), options.seconds, options.mbps)]
    bare = [float(line) for line in subprocess.check_output(command).split()]

    releases = [one for edge in edges for one in edge]
    woke = [one.woke_ms for one in releases if one.is_own_thread]
    began = [one.began_ms for one in releases]
    written = [one.ended_ms for one in releases if not one.is_skipped]
    print(f"{'µs after the deadline':24}     p50     p99   p99.9   worst")
    show("the edge's thread woke", woke)
    show("the write began", began)
    show("the frame was written", written)
    show("by bare writers", bare)
    print(f"start over waking, at p99: {quantile(began, 0.99) / quantile(woke, 0.99):.2f}")
    print(f"written over bare writers, at p99.9: {quantile(written, 0.999) / quantile(bare, 0.999):.2f}")
    print(f"skipped {len(releases) - len(written)} of {len(releases)}; "
          f"over {WINDOW_MS} ms late: {sum(ms > WINDOW_MS for ms in began)}")
    rates = [(edge[-1].wake_ups - edge[0].wake_ups) / (edge[-1].due_s - edge[0].due_s) for edge in edges]
    print(f"wake-ups a second, of all the median edge's threads: {quantile(rates, 0.5):.0f}")


if __name__ == "__main__":
    main()
