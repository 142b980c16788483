"""No way for a case to go wrong may pass for its expected failure."""

import json
import re
import unittest
from pathlib import Path

from .endings import of_script, of_simulation, of_test
from .judgement import Judgement, judge
from .lists import ROOT, Case, listed, mistakes, scripts


def script(code: int, said: str, breach: str = "N of ... were lost | got 0 bytes") -> Judgement:
    return judge(Case("a/b.py", breach), of_script(code, said.splitlines()))


def simulation(code: int, breach: str = "10 missed", **counts: int) -> Judgement:
    report = {"breaches": [{"kind": kind, "count": count} for kind, count in counts.items()]}
    return judge(Case("lab sim a.toml", breach), of_simulation(code, [], json.dumps(report)))


class Judging(unittest.TestCase):
    def test_a_script_must_show_its_own_breach(self) -> None:
        for said in "3 of 40 were lost", "0.5 of 40 were lost", "it got 0 bytes":
            self.assertEqual(script(1, f"FAIL: {said}"), ("as expected", False))
        for said in "0 of 40 were lost", "0.0 of 40 were lost", "it got 10 bytes", "the edge did not start":
            self.assertEqual(script(1, f"FAIL: {said}"), ("OTHER BREACH", False))
        self.assertEqual(script(1, "FAIL: 10 bytes", "0 bytes").label, "OTHER BREACH")

    def test_what_a_stall_can_cause_is_named_and_fails_nothing(self) -> None:
        self.assertEqual(script(0, "PASS: 3 of 40 were lost"), ("UNEXPECTED PASS", False))
        self.assertEqual(script(1, "FAIL: could not judge: got 0 bytes"), ("COULD NOT JUDGE", False))
        self.assertEqual(script(1, "Traceback\nIndexError: got 0 bytes"), ("CRASH", False))
        self.assertEqual(script(124, "FAIL: got 0 bytes"), ("TIME-OUT", False))

    def test_a_script_that_cannot_run_fails_the_run(self) -> None:
        self.assertEqual(script(1, "Traceback\nImportError: no such name"), ("USAGE ERROR", True))
        self.assertEqual(script(1, "usage: the only argument is `control`"), ("USAGE ERROR", True))

    def test_a_mended_script_must_pass_unless_it_is_skipped(self) -> None:
        self.assertEqual(script(0, "PASS: all", ""), ("PASS", False))
        self.assertEqual(script(77, "SKIP: it needs a program", ""), ("SKIP", False))
        for code, said in (1, "FAIL: 3"), (1, "FAIL: could not judge: dark"), (0, ""), (139, "PASS: all"):
            self.assertTrue(script(code, said, "").fails_the_run)

    def test_every_surprise_of_a_simulation_fails_the_run(self) -> None:
        self.assertEqual(simulation(1, missed=20), ("as expected", False))
        self.assertEqual(simulation(0, "none"), ("as expected", False))
        self.assertEqual(simulation(1, "none", missed=1), ("OTHER BREACH", True))
        self.assertEqual(simulation(1, missed=21), ("WORSE BREACH", True))
        self.assertEqual(simulation(1, missed=10, corrupt=1), ("OTHER BREACH", True))
        self.assertEqual(simulation(0), ("UNEXPECTED PASS", True))
        self.assertEqual(simulation(-6, missed=10), ("CRASH", True))
        self.assertEqual(simulation(124), ("TIME-OUT", True))
        self.assertEqual(simulation(2), ("USAGE ERROR", True))

    def test_a_name_that_matches_no_test_is_no_pass(self) -> None:
        self.assertEqual(judge(Case("test log Gone"), of_test(0, [], '{"testsuites": []}')), ("USAGE ERROR", True))

    def test_the_lists_are_sound(self) -> None:
        self.assertEqual(mistakes(), [])

    def test_the_known_issues_and_limits_name_the_open_scripts_and_no_others(self) -> None:
        pages = "".join((ROOT / "docs" / page).read_text() for page in ("known-issues.md", "limits.md"))
        named = set(re.findall(r"`([\w-]+)`", pages))
        still_open = {Path(case.words[0]).stem for case in listed("open.txt") if not case.is_simulated}
        self.assertEqual(named & {Path(script).stem for script in scripts()}, still_open)
