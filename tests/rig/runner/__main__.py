"""The command line."""

import argparse
import os
import re
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed

from . import endings, lists
from .endings import Kind
from .for_ctest import for_ctest
from .judgement import judge
from .lists import Case


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="tests/cases/run",
        description="Runs cases against the built program: the mended ones, unless a list is named.",
        epilog="CONTROL=1 leaves each script's trigger out, so that it must pass. JOBS says how many run at once. "
        "LOCKSTEP names another program, and OLD that of 0.2.0, without which a few cases are skipped.",
    )
    which = parser.add_mutually_exclusive_group()
    for name, meaning in {
        "steady": "those in steady.txt, which CI must pass",
        "open": "those in open.txt, each of which should show the breach that is named there",
        "update": "the simulations in open.txt, and rewrite each line whose breaches have changed",
        "show": "one script, mended or not, with its arguments and all that it prints",
    }.items():
        which.add_argument(f"--{name}", action="store_true", help=meaning)
    parser.add_argument("--for-ctest", action="store_true", help="run nothing, but print each as a test for ctest")
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="only the cases that match one of these")
    return parser.parse_args()


def _show(name: str = "", *arguments: str) -> None:
    for script in lists.scripts():
        if f"/{script}".endswith(f"/{name.removesuffix('.py')}.py"):
            words = [sys.executable, "-B", str(lists.CASES / script), *arguments]
            os.execve(sys.executable, words, os.environ | {"VERBOSE": "1"})
    sys.exit("No case has that name.")


def _choose(options: argparse.Namespace, is_control: bool) -> list[Case]:
    if options.open or options.update:
        cases = [case for case in lists.listed("open.txt") if options.open or case.words[0] == "lab"]
    else:
        cases = lists.listed("steady.txt") if options.steady else lists.mended()
    if is_control:
        cases = [Case(case.name) for case in cases if not case.is_simulated]
    return [case for case in cases if re.search("|".join(options.patterns), case.name)]


def _run_all(cases: list[Case], options: argparse.Namespace, is_control: bool) -> bool:
    """Scripts mostly wait and simulations only compute, so each kind has a queue of its own."""
    processors = len(os.sched_getaffinity(0))
    # Where no verdict that counts can depend on timing, a script needs fewer processors to itself.
    shares = 2 if options.open or options.steady else 6, 1 if options.update else 8
    queues = [ThreadPoolExecutor(int(os.environ.get("JOBS") or -(-processors // share))) for share in shares]
    runs = {queues[case.is_simulated].submit(endings.run, case, is_control): case for case in cases}
    labels: Counter[str] = Counter()
    failures = []
    try:
        for run in as_completed(runs):
            case, ending = runs[run], run.result()
            label, fails = judge(case, ending)
            expected = f" (expected: {case.breach})" if case.breach and label.isupper() else ""
            print(f"{case.name} {label}: {ending.figures}{expected}", flush=True)
            labels[label.lower()] += 1
            if fails and options.update and ending.kind in (Kind.PASS, Kind.FAIL):
                lists.expect(case, ending.figures)
            elif fails:
                failures.append(case)
    finally:
        for queue in queues:
            queue.shutdown(wait=False, cancel_futures=True)
    print(", ".join(f"{count} {label}" for label, count in labels.most_common()))
    for case in failures:
        print(f"Failed: {case.name}")
    if options.open and any(case.words[0] == "lab" for case in failures):
        print("If the protocol has changed, the simulations draw other packets. See docs/lab.md on --update.")
    return not failures


def main() -> None:
    options, is_control = _arguments(), bool(os.environ.get("CONTROL"))
    if options.show:
        _show(*options.patterns)
    if mistakes := lists.mistakes():
        sys.exit("\n".join(mistakes))
    if not (cases := _choose(options, is_control)):
        sys.exit("No case matches.")
    if options.for_ctest:
        of_list = ["--open"] * options.open + ["--steady"] * options.steady
        return print("".join(for_ctest(case, of_list) for case in cases))
    sys.exit(not _run_all(cases, options, is_control))


main()
