"""Checks Lockstep's promises from outside; see docs/promises.md."""

import argparse
import contextlib
import math
import os
import sys
from pathlib import Path

from .checks import judge
from .deploy import deploy
from .faults import ENDING_S, draw_chaos, draw_faults
from .machine import run_machine
from .network import lay_out
from .one_host import run_on_one_host
from .plan import Plan, load_plan, node_names
from .record import read_records
from .reports import record_reports
from .site_lines import inner_addresses_unreachable
from .tamper import every_forgery_is_caught


def _path(text: str) -> Path:
    return Path(text).resolve()


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    run = verbs.add_parser("run", help="run everything on this host, and check the record")
    prepare = verbs.add_parser("prepare", help="write FOLDER for real machines")
    machine = verbs.add_parser("machine", help="be one machine of a prepared FOLDER")
    check = verbs.add_parser("check", help="check the records under FOLDER")
    tamper = verbs.add_parser("tamper", help="show that each check fails on a falsified record")
    for verb in (run, prepare, machine, check, tamper):
        verb.add_argument("folder", type=_path, metavar="FOLDER")
    for verb in (run, prepare):
        verb.add_argument("--lockstep", type=_path, default="build/lockstep")
        verb.add_argument("--seed", type=int, default=1)
        verb.add_argument("--relays", type=int, default=3)
        verb.add_argument("--edges", type=int, default=12)
        verb.add_argument("--mbps", type=float, default=8)
        stream = verb.add_mutually_exclusive_group()
        stream.add_argument("--video", action="store_true", help="encode H.264 with ffmpeg")
        stream.add_argument("--two-encoders", action="store_true", help="one for each source")
        verb.add_argument(
            "--input", choices=["udp", "rtp", "srt"], help="default: rtp, or udp with --video"
        )
        verb.add_argument("--no-srt", action="store_true", help="do without srt-live-transmit")
        verb.add_argument("--no-lines", action="store_true", help="do without tbf and NAT")
        verb.add_argument(
            "--seconds", type=float, default=math.inf, help="leave out the faults that do not fit"
        )
        verb.add_argument("--only", nargs="*", default=[], metavar="FAULT", help="draw only these")
        verb.add_argument(
            "--quiet-end", type=float, default=0, metavar="SECONDS", help="add time with no faults"
        )
    run.add_argument("--chaos", action="store_true", help="many faults at once")
    run.add_argument("--ipv6", action="store_true", help="no IPv4 between machines")
    prepare.add_argument(
        "--hosts",
        type=_path,
        required=True,
        help="an address a line: the studio, two sources, the relays, the edges",
    )
    machine.add_argument(
        "--index", type=int, required=True, help="its line in the hosts file, from 0"
    )
    machine.add_argument("--start", type=float, required=True, help="the run's start, in Unix time")
    machine.add_argument("--out", type=_path, required=True, help="the folder for the record")
    machine.add_argument("--home", type=_path, required=True, help="the folder for the node's disk")
    machine.add_argument("--shared-host", action="store_true", help=argparse.SUPPRESS)
    return parser


def _draw_plan(given: argparse.Namespace) -> Plan:
    relays, edges = node_names("relay", given.relays), node_names("edge", given.edges)
    plan = Plan(given.seed, given.mbps, given.video, not given.no_srt, relays, edges)
    plan.input = given.input or ("udp" if given.video else "rtp")
    plan.two_encoders = given.two_encoders
    plan.cast(not given.no_lines)
    if given.verb == "run":
        lay_out(plan, given.ipv6)
    if given.verb == "run" and given.chaos:
        draw_chaos(plan)
    else:
        draw_faults(plan, given.only, given.verb == "run", given.quiet_end, given.seconds)
    return plan


def _prepare(given: argparse.Namespace) -> None:
    plan = _draw_plan(given)
    plan.hosts = dict(zip(plan.machines, given.hosts.read_text().split(), strict=True))
    deploy(plan, given.lockstep, given.folder)
    for index, (name, host) in enumerate(plan.hosts.items()):
        print(index, name, host)
    ends_s = plan.seconds - ENDING_S
    quiet = f"from {ends_s - given.quiet_end:.0f} to {ends_s:.0f} s"
    print(f"The run takes {plan.seconds + 7:.0f} s, and plans no faults {quiet}.")


def _use_tools(folder: Path) -> None:
    os.environ["PATH"] = f"{folder / 'tools'}:{os.environ['PATH']}"
    os.environ["LD_LIBRARY_PATH"] = str(folder / "tools")


def main() -> int:
    given = _parser().parse_args()
    if given.verb == "prepare":
        _prepare(given)
        return 0
    if given.verb == "run":
        deploy(_draw_plan(given), given.lockstep, given.folder)
    _use_tools(given.folder)
    if given.verb == "machine":
        own_host = not given.shared_host
        has_lines = own_host and load_plan(given.folder).queues_ms
        with inner_addresses_unreachable() if has_lines else contextlib.nullcontext():
            run_machine(given.folder, given.index, given.start, given.out, given.home, own_host)
        return 0
    if given.verb == "run":
        run_on_one_host(load_plan(given.folder), given.folder)
    record_reports(given.folder)
    if given.verb == "tamper":
        return 0 if every_forgery_is_caught(given.folder) else 1
    verdict = judge(load_plan(given.folder), read_records(given.folder))
    verdict.show()
    return 1 if verdict.breaches else 0


sys.exit(main())
