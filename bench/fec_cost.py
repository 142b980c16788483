#!/usr/bin/env python3
"""What SMPTE 2022-1 FEC costs an edge's RTP output and a source's RTP input, in real processes.

An edge sends a constant-rate feed over loopback, and another set's source takes it. The edge has one
processor, so that FEC competes with its frames. It prints one line of JSON, with shares of a core.

    bench/fec_cost.py 200 --options 'fec=5x5&pace=1' --outputs 4
"""

import argparse
import collections
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.rig.case import BIN
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import sh, spawn_node


def time_by_thread(process: int) -> collections.Counter[str]:
    """Nanoseconds on a processor, by the threads' names."""
    used: collections.Counter[str] = collections.Counter()
    for task in Path(f"/proc/{process}/task").iterdir():
        used[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
    return used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mbps", type=float)
    parser.add_argument("--options", default="", help="of each output's URL")
    parser.add_argument("--outputs", type=int, default=1, help="nothing listens to any but the first")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--cores", type=int, default=1, help="of the edge")
    args = parser.parse_args()

    Path("clip.ts").write_bytes(clip(4, rate=60, mux=f"-muxrate {args.mbps}M"))
    sh(f"'{BIN}' keys new other 2>&1 && '{BIN}' keys admit other.admitting-key source taker 2>&1")
    url = "rtp://127.0.0.1:6100" + ("?fec=1" if "fec" in args.options else "")
    Path("taker.toml").write_text(
        f'key = "taker.key"\nlisten = "127.0.0.1:7010"\ninput = "{url}"\nstatus.listen = 7090\n'
    )
    taker = spawn_node("taker", "taker.toml")
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-args.cores :]))
    chain = Chain(
        "clip.ts?loop=1",
        [f"rtp://127.0.0.1:{6100 + 10 * index}?{args.options}" for index in range(args.outputs)],
        edits={"edge": {'"udp://127.0.0.1:6000", ': ""}},
        prefixes={"edge": f"taskset -c {cores}"},
    )
    time.sleep(3)
    processes = chain.nodes["edge"].pid, taker.pid
    before = [time_by_thread(process) for process in processes]
    troubles = len(chain.log("edge", "gap", "output_gap", "late"))
    time.sleep(args.seconds)
    edge, source = (time_by_thread(process) - used for process, used in zip(processes, before))

    def percent(nanoseconds: int) -> float:
        return round(nanoseconds / float(args.seconds) / 1e7, 2)

    result = {
        **vars(args),
        "edge_percent": percent(edge.total()),
        "fec_threads_percent": percent(edge["fec"]),
        "input_thread_percent": percent(source["input"]),
        "gap_and_late_lines": len(chain.log("edge", "gap", "output_gap", "late")) - troubles,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
