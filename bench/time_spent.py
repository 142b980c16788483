#!/usr/bin/env python3
"""Shows where the feed threads of running nodes spend their time, by the kernel's own counts.

  time_spent.py sample SECONDS >FILE              samples every `lockstep run` on this machine, once a second
  time_spent.py table FILE... --phases 0 11 26 51  shares of a core between those seconds of the run, by role

The thread is computing, in the kernel (which is nearly all sending and receiving), queued for a
processor, or waiting for a disk. Otherwise it sleeps until a packet or a deadline comes.
"""

import argparse
import os
import re
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

COLUMNS = ("computing", "kernel", "queued", "disk", "other threads", "machine")
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def stat_of(task: Path) -> list[str]:
    """From the third field of proc(5) on, since the second is a name."""
    return (task / "stat").read_text().rsplit(")", 1)[1].split()


def nodes() -> Iterator[tuple[str, Path]]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "comm").read_text() == "lockstep\n":
                words = (process / "cmdline").read_text().split("\0")
                if words[1:2] == ["run"]:
                    yield Path(words[2]).stem, process
        except OSError:
            continue


def counts_ms(process: Path) -> list[int]:
    thread = process / "task" / process.name
    own, whole = stat_of(thread), stat_of(process)
    user, kernel, disk = (int(own[field]) * TICK_MS for field in (11, 12, 39))
    queued = int((thread / "schedstat").read_text().split()[1]) // 10**6
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    busy = (sum(ticks) - ticks[3] - ticks[4]) * TICK_MS
    return [user, kernel, queued, disk, (int(whole[11]) + int(whole[12])) * TICK_MS - user - kernel, busy]


def sample(seconds: int) -> None:
    last: dict[Path, list[int]] = {}
    first = int(time.time()) + 1
    for second in range(first, first + seconds):
        time.sleep(max(second - time.time(), 0))
        for name, process in nodes():
            try:
                counts = counts_ms(process)
            except OSError:
                continue
            if process in last:
                print(second, name, *(now - before for now, before in zip(counts, last[process])), flush=True)
            last[process] = counts


def table(files: list[Path], phases: list[int]) -> None:
    rows = [line.split() for file in files for line in file.read_text().splitlines()]
    start = min(int(row[0]) for row in rows) - 1
    print("| seconds | role (hosts) | " + " | ".join(COLUMNS) + " | busiest |\n" + "| --- " * (len(COLUMNS) + 3) + "|")
    for begin, end in pairwise(phases):
        roles: dict[str, dict[str, list[list[int]]]] = defaultdict(lambda: defaultdict(list))
        for second, name, *counts in rows:
            if begin < int(second) - start <= end:
                role = "hub" if "hub-" in name else re.sub(r".*-(relay|edge|twin)-\d+", r"\1", name).replace("twin", "edge")
                roles[role][name].append([int(count) for count in counts])
        for role, hosts in sorted(roles.items()):
            shares: dict[str, list[float]] = {name: [statistics.mean(column) / 10 for column in zip(*samples)] for name, samples in hosts.items()}
            columns = [sorted(column) for column in zip(*shares.values())]
            cells = [" / ".join(f"{column[int(share * (len(column) - 1) + 0.5)]:.0f}" for share in ((0.5, 0.9, 1) if len(column) > 1 else (1,)))
                     for column in columns]
            _, busiest = max((sum(share[:3]), name) for name, share in shares.items())
            print(f"| {begin}-{end} | {role} ({len(hosts)}) | " + " | ".join(cells) + f" | {busiest} |")
    print("\nPercent of one core, at the median host / the 90th in a hundred / the last.")


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
commands = parser.add_subparsers(dest="command", required=True)
commands.add_parser("sample").add_argument("seconds", type=int)
tabling = commands.add_parser("table")
tabling.add_argument("files", type=Path, nargs="+")
tabling.add_argument("--phases", type=int, nargs="+", required=True)
options = parser.parse_args()
if options.command == "sample":
    sample(options.seconds)
else:
    table(options.files, options.phases)
