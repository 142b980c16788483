"""Holds how a case ended against what its list expects. The head of open.txt says how a breach is written."""

import re
from typing import NamedTuple

from .endings import Ending, Kind
from .lists import Case


class Judgement(NamedTuple):
    label: str
    fails_the_run: bool


def _shows(breach: str, figures: str) -> bool:
    signs = {"N": r"(?<![\d.])(?=[\d.]*[1-9])\d+(\.\d+)?", "...": ".*", " | ": "|"}
    parts = re.split(r"(\bN\b|\.\.\.| \| )", breach)
    # A figure that is written out is not the end, or the start, of a longer one.
    literal = (re.sub(r"\b\d+\b", r"\\b\g<0>\\b", re.escape(part)) for part in parts)
    return bool(re.search("".join(signs.get(part, text) for part, text in zip(parts, literal)), figures))


def _counts(breaches: str) -> dict[str, int]:
    return {kind: int(count) for count, kind in re.findall(r"(\d+) (\w+)", breaches)}


def _surprise(case: Case, ending: Ending) -> str:
    if ending.kind == Kind.PASS:
        return "" if case.breach == "none" else "UNEXPECTED PASS"
    if ending.kind != Kind.FAIL:
        return ending.kind
    if case.words[0] != "lab":
        return "" if _shows(case.breach, ending.figures) else "OTHER BREACH"
    expected, found = _counts(case.breach), _counts(ending.figures)
    if expected.keys() != found.keys():
        return "OTHER BREACH"
    return "WORSE BREACH" if any(found[kind] > 2 * expected[kind] for kind in found) else ""


def judge(case: Case, ending: Ending) -> Judgement:
    if not case.breach:
        return Judgement(ending.kind, ending.kind not in (Kind.PASS, Kind.SKIP))
    if surprise := _surprise(case, ending):
        # A stall can make a script on real processes end in any other way.
        return Judgement(surprise, case.is_simulated or ending.kind == Kind.USAGE)
    return Judgement("as expected", False)
