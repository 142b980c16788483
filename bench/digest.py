#!/usr/bin/env python3
"""Prints the figures of docs/results.md from the reports of real runs, one line for each.

    build/lockstep-lab run scenarios/package.toml --seed 4 --report package-4.json
    bench/digest.py package-*.json

Each role has its hungriest node's share of a core, that of its busiest thread, and its memory.
A stall is a bare timer beside the nodes that woke over 8 ms late.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any


def role_of(node: str) -> str:
    return "source" if node in ("source", "standby") else "relay" if "-relay-" in node else "edge"


def cost_of(role: dict[str, Any], processes: list[dict[str, Any]]) -> str:
    threads = [process["usage"]["busiest_thread"] for process in processes if role_of(process["node"]) == role["role"]]
    return f"{role['role']} {role['cpu'] or 0:.1%} {max(threads, default=0):.0%} {role['peak_memory_mb'] or 0:.0f} MB"


def digest(report: dict[str, Any]) -> str:
    breaches: Counter[str] = Counter()
    for breach in report["breaches"]:
        breaches[breach["kind"]] += breach["count"]
    extras = report["extras"]
    return "; ".join([
        f"{report['scenario']} {report['seed']}: missed {report['missed']} of {report['due']}",
        f"excused {report['not_played'] - report['missed']}",
        f"skew {report['skew_max_ms']:.1f} ms",
        f"wire {report['wire']:.2f}",
        *(cost_of(role, report["processes"]) for role in report["roles"]),
        f"stalls {extras['machine_stalls_over_8ms']:.0f}, worst {extras['machine_worst_stall_ms']:.0f} ms",
        *(["the lab fell behind"] if report["lab_fell_behind"] else []),
        ", ".join(f"{kind} {count}" for kind, count in breaches.items()) or "no breach",
    ])


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("reports", type=Path, nargs="+")
for file in parser.parse_args().reports:
    print(digest(json.loads(file.read_text())))
