"""Makes each case a test, so that ctest can run it among the others. See cmake/Lanes.cmake."""

import re
import sys
from pathlib import Path

from ..case import BIN
from .lists import CASES, ROOT, Case


def _quoted(*words: object) -> str:
    return " ".join(f"[==[{word}]==]" for word in words)


def for_ctest(case: Case, of_list: list[str]) -> str:
    """`of_list` is the runner's option that names the case's list, if there is one."""
    name = f"{'known' if case.breach else 'case'}.{case.name}"
    words = [sys.executable, "-BP", "-m", "tests.rig.runner", *of_list, f"^{re.escape(case.name)}$"]
    properties = {"ENVIRONMENT": f"LOCKSTEP={BIN};PYTHONPATH={ROOT}", "SKIP_REGULAR_EXPRESSION": "(^|\n)1 skip\n"}
    if not case.is_simulated:
        # Either would put some of its processes on another clock than the rest.
        has_own_clocks = bool(re.search("faketime|LD_PRELOAD", (CASES / case.words[0]).read_text()))
        words[:0] = [str(Path(BIN).parent / "tests/lane"), *["--true-clock"] * has_own_clocks]
        properties |= {"LABELS": "real-time", "PROCESSORS": "2", "RESOURCE_GROUPS": "2,processors:1"}
        # The open ones take longest.
        properties["COST"] = "150" if case.breach else "20"
    pairs = (word for pair in properties.items() for word in pair)
    return f"add_test({_quoted(name, *words)})\nset_tests_properties({_quoted(name)} PROPERTIES {_quoted(*pairs)})\n"
