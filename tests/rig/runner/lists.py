"""The cases, and the lists that say what is expected of them."""

from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[3]
CASES = ROOT / "tests/cases"
ARROW = " => "


@dataclass(frozen=True)
class Case:
    """A script and its arguments, "lab" and those of a simulation, or "test", a module and a test's name."""

    name: str
    # What an open case must show.
    breach: str = ""

    @property
    def words(self) -> list[str]:
        return self.name.split()

    @property
    def is_simulated(self) -> bool:
        """If so, nothing but the program decides how it ends."""
        return self.words[0] in ("lab", "test")


def listed(file: str) -> list[Case]:
    lines = (CASES / file).read_text().splitlines()
    return [Case(*line.split(ARROW, 1)) for line in lines if line and not line.startswith("#")]


def scripts() -> list[str]:
    """A kit is what the scripts of one folder share."""
    return sorted(str(path.relative_to(CASES)) for path in CASES.glob("*/*.py") if not path.stem.endswith("_kit"))


def mended() -> list[Case]:
    still_open = {case.name for case in listed("open.txt")}
    return [case for case in [*map(Case, scripts()), *listed("variants.txt")] if case.name not in still_open]


def mistakes() -> list[str]:
    still_open, known = listed("open.txt"), scripts()
    names = [case.name for case in still_open + listed("steady.txt")]
    every = [*map(Case, names), *listed("variants.txt")]
    return [
        *(f"{case.name} names no breach in open.txt" for case in still_open if not case.breach),
        *(f"{name} is listed twice" for name in set(names) if names.count(name) > 1),
        *(f"{case.name} is no script" for case in every if not case.is_simulated and case.words[0] not in known),
    ]


def expect(case: Case, breach: str) -> None:
    """Rewrites its line of open.txt."""
    file = CASES / "open.txt"
    old, new = (f"\n{case.name}{ARROW}{text}\n" for text in (case.breach, breach))
    file.write_text(file.read_text().replace(old, new))
