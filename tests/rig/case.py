"""What every case is given, and how it ends: with a last line of "PASS: figures" or "FAIL: figures".

One that lacks a program which it needs ends with "SKIP: why", and has neither passed nor failed.
"""

import os
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

from .threads import comes_about

# The rig reads this at each use, so a case may put another program in its place.
BIN = os.path.abspath(os.environ.get("LOCKSTEP", Path(__file__).parents[2] / "build/lockstep"))
# The source tree that the program was built from, whose examples and alert rules go with it.
PROGRAMS_TREE = Path(BIN).parents[1]
# A control run leaves the trigger out, to show that the case can pass.
CONTROL = "control" in sys.argv[1:]
VERBOSE = bool(os.environ.get("VERBOSE"))
SEED = int(os.environ.get("SEED", 1))
UNJUDGED = "could not judge: "

os.environ["PATH"] += ":/usr/sbin:/sbin"
os.umask(0o077)


class CannotJudge(Exception):
    """The situation that the case describes did not come about."""


def verdict(good: object, figures: str) -> NoReturn:
    print(f"{'PASS' if good else 'FAIL'}: {figures}", flush=True)
    sys.exit(0 if good else 1)


def cannot_judge(why: object) -> NoReturn:
    verdict(False, UNJUDGED + " ".join(str(why).split()))


def given(holds: object, otherwise: object) -> None:
    """States a part of the situation, without which the case shows nothing."""
    if not holds:
        cannot_judge(str(otherwise)[:600])


def await_given(what: str, holds: Callable[[], object], patience_s: float = 40) -> None:
    given(comes_about(holds, patience_s), f"it never came about that {what}")


def skip(why: str) -> NoReturn:
    print(f"SKIP: {why}", flush=True)
    sys.exit(77)


def other_program(variable: str = "OLD", release: str = "0.2.0") -> str:
    """The program of an earlier release, which this variable of the environment names."""
    if not os.access(path := os.environ.get(variable, ""), os.X_OK):
        skip(f"it needs the program of {release}; name that in {variable}")
    return os.path.abspath(path)


def ranges(numbers: Iterable[int]) -> str:
    """[1, 2, 3, 7] as "1-3, 7", for a verdict's figures."""
    spans: list[list[int]] = []
    for number in numbers:
        if spans and spans[-1][1] + 1 == number:
            spans[-1][1] = number
        else:
            spans.append([number, number])
    return ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in spans) or "none"


def main(check: Callable[[bool], tuple[bool, str]]) -> NoReturn:
    """Ends the case with the verdict that `check(control)` returns."""
    if sys.argv[1:] not in ([], ["control"]):
        sys.exit("usage: the only argument is `control`")
    try:
        verdict(*check(CONTROL))
    except CannotJudge as error:
        cannot_judge(error)
