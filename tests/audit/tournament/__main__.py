"""Runs one scene, and checks its record; see tests/audit/README.md."""

import argparse
import sys
from pathlib import Path

from .checks import judge
from .record import Record
from .scenes import SCENES


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.tournament", description=__doc__)
    parser.add_argument("scene", choices=[*SCENES, "check"], help="`check` judges a record again")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--feeds", type=int, default=8, help="at least 4")
    parser.add_argument("--mbps", type=float, default=8)
    given = parser.parse_args()
    if given.scene != "check":
        SCENES[given.scene](given.folder, given.feeds, given.mbps)
    verdict = judge(Record(given.folder))
    verdict.show()
    return 1 if verdict.breaches else 0


sys.exit(main())
