"""Runs one case, and tells how it ended."""

import enum
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from ..case import BIN, UNJUDGED
from .lists import CASES, ROOT, Case

_SCRIPTS_PATIENCE_S = 500
# The longest takes under three minutes of one processor, so only a simulation that hangs reaches this.
_SIMULATIONS_PATIENCE_S = 3600
_TIMED_OUT = 124
# A script whose last line begins so is wrong in itself, however the nodes behaved.
_MISTAKES = ("usage:", "ImportError", "ModuleNotFoundError", "SyntaxError", "IndentationError")


class Kind(enum.StrEnum):
    PASS = "PASS"
    FAIL = "FAIL"
    SKIP = "SKIP"
    UNJUDGED = "COULD NOT JUDGE"
    CRASH = "CRASH"
    TIME_OUT = "TIME-OUT"
    USAGE = "USAGE ERROR"


class Ending(NamedTuple):
    kind: Kind
    figures: str


def _run(words: list[str], folder: Path, patience_s: int) -> tuple[int, list[str]]:
    # A pipe would stay open for as long as any process that the case left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as said:
        limited = ["timeout", "-k", "10", str(patience_s), *words]
        code = subprocess.call(limited, cwd=folder, stdin=subprocess.DEVNULL, stdout=said, stderr=said)
        said.seek(0)
        return code, said.read().splitlines()


def _without_verdict(code: int, lines: list[str], is_misused: bool) -> Ending:
    kind = Kind.TIME_OUT if code == _TIMED_OUT else Kind.USAGE if is_misused else Kind.CRASH
    return Ending(kind, f"exit status {code}: {''.join(lines[-1:])}")


def of_script(code: int, lines: list[str]) -> Ending:
    # Its threads may still print as it ends.
    verdicts = [line for line in lines if line.startswith(("PASS: ", "FAIL: ", "SKIP: "))]
    word, _, figures = "".join(verdicts[-1:]).partition(": ")
    if (word, code) not in (("PASS", 0), ("FAIL", 1), ("SKIP", 77)):
        return _without_verdict(code, lines, "".join(lines[-1:]).startswith(_MISTAKES))
    if word == "FAIL" and figures.startswith(UNJUDGED):
        return Ending(Kind.UNJUDGED, figures.removeprefix(UNJUDGED))
    return Ending(Kind(word), figures)


def of_simulation(code: int, lines: list[str], report: str) -> Ending:
    runs = json.loads(report) if report and code in (0, 1) else []
    counts: Counter[str] = Counter()
    for each in runs if isinstance(runs, list) else [runs]:
        for breach in each["breaches"]:
            counts[breach["kind"]] += breach["count"]
    if not runs or code != bool(counts):
        return _without_verdict(code, lines, 0 <= code < 128)
    figures = ", ".join(f"{count} {kind}" for kind, count in sorted(counts.items()))
    return Ending(Kind.FAIL, figures) if counts else Ending(Kind.PASS, "none")


def of_test(code: int, lines: list[str], report: str) -> Ending:
    if not report or code not in (0, 1):
        return _without_verdict(code, lines, code == 127)
    tests = [test for suite in json.loads(report)["testsuites"] for test in suite["testsuite"]]
    if not any(test["result"] == "COMPLETED" for test in tests):
        return Ending(Kind.USAGE, "no test of that name ran")
    failures = [" ".join(each["failure"].split()[1:]) for test in tests for each in test.get("failures", [])]
    return Ending(Kind.FAIL, "; ".join(text[:200] for text in failures[:3])) if code else Ending(Kind.PASS, "none")


def run(case: Case, is_control: bool) -> Ending:
    if not case.is_simulated:
        script = [sys.executable, "-B", *case.words, *["control"] * is_control]
        return of_script(*_run(script, CASES, _SCRIPTS_PATIENCE_S))
    with tempfile.NamedTemporaryFile(suffix=".json") as report:
        if case.words[0] == "lab":
            read, words = of_simulation, [f"{BIN}-lab", *case.words[1:], "--jobs=1", "--report", report.name]
        else:
            read, words = of_test, [f"{Path(BIN).parent}/tests/{case.words[1]}_test", f"--gtest_filter={case.words[2]}"]
            words += ["--gtest_also_run_disabled_tests", f"--gtest_output=json:{report.name}"]
        # They only compute, so the scripts beside them get the processors first.
        code, lines = _run(["nice", "-n", "5", *words], ROOT, _SIMULATIONS_PATIENCE_S)
        return read(code, lines, Path(report.name).read_text())
