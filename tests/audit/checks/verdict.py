"""What the checks found."""

from collections import defaultdict
from dataclasses import dataclass, field

_SHOWN = 40


@dataclass
class Verdict:
    breaches: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    notes: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    feed: str = ""  # The one being judged.
    _figures: dict[str, dict[str, str]] = field(default_factory=dict)

    @property
    def figures(self) -> dict[str, str]:
        return self._figures.setdefault(self.feed, {})

    def breach(self, check: str, node: str, at_s: float, what: str) -> None:
        self.breaches[check].append(f"{self.feed}: {node} at {at_s:.3f} s: {what}")

    def note(self, topic: str, node: str, at_s: float, what: str) -> None:
        self.notes[topic].append(f"{self.feed}: {node} at {at_s:.3f} s: {what}")

    def show(self) -> None:
        for feed, figures in self._figures.items():
            print(feed, *(f"    {name:34}{value}" for name, value in figures.items()), sep="\n")
        for label, groups in (("note", self.notes), ("BROKEN", self.breaches)):
            for name, lines in groups.items():
                print(f"{label} {name}, {len(lines)} in all", *lines[:_SHOWN], sep="\n    ")
        print("A promise was broken." if self.breaches else "Every promise was kept.")
