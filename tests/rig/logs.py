"""Reads the JSON lines that a node logs."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def read_events(path: Path | str, *names: str) -> list[Event]:
    """The events of these names, or all. A line that is still being written is left out."""
    with open(path) as file:
        events = [json.loads(line) for line in file if line.startswith("{") and line.endswith("\n")]
    return [event for event in events if not names or event["event"] in names]


def frames_in_gaps(gaps: Iterable[Event], cause: str = "") -> int:
    return sum(gap["last"] - gap["first"] + 1 for gap in gaps if cause in gap["cause"])
