"""What every case is given, and how it ends: with a last line of "PASS: figures" or "FAIL: figures"."""

import os
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

# The rig reads this at each use, so a case may put another program in its place.
BIN = os.path.abspath(os.environ.get("LOCKSTEP", Path(__file__).parents[2] / "build/lockstep"))
# The source tree that the program was built from, whose examples and alert rules go with it.
PROGRAMS_TREE = Path(BIN).parents[1]
# A control run leaves the trigger out, to show that the case can pass.
CONTROL = "control" in sys.argv[1:]
VERBOSE = bool(os.environ.get("VERBOSE"))
SEED = int(os.environ.get("SEED", 1))

os.environ["PATH"] += ":/usr/sbin:/sbin"
os.umask(0o077)


class CannotJudge(Exception):
    """The situation that the case describes did not come about."""


def verdict(good: object, figures: str) -> NoReturn:
    print(f"{'PASS' if good else 'FAIL'}: {figures}", flush=True)
    sys.exit(0 if good else 1)


def main(check: Callable[[bool], tuple[bool, str]]) -> NoReturn:
    """Ends the case with the verdict that `check(control)` returns."""
    try:
        if sys.argv[1:] not in ([], ["control"]):
            raise CannotJudge("the only argument is `control`")
        good, figures = check(CONTROL)
    except Exception as error:
        if not isinstance(error, CannotJudge):
            traceback.print_exc()
        good, figures = False, "could not judge: " + " ".join(str(error).split())
    verdict(good, figures)
