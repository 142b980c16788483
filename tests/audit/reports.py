"""Asks for the as-run report of all nodes' records together, and of a record that was edited."""

import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from .plan import SOURCES
from .record import Recorder

REPORTS = "reports"  # The name of this record.
_EDITS: dict[str, Callable[[list[str]], list[str]]] = {
    "a changed number": lambda lines: [re.sub(r":(\d)", r":1\1", lines[0], count=1), *lines[1:]],
    "a line taken out": lambda lines: [lines[0], *lines[2:]],
    "its end cut off": lambda lines: lines[:-1],
}


def record_reports(folder: Path) -> None:
    def report(kind: str, words: list[str], copies: list[Path]) -> None:
        key = folder / "hosts" / SOURCES[0] / "node.key"
        command = ["lockstep", "report", "--json", "--key", str(key), *map(str, copies)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        recorder.add(kind, words, result.returncode, result.stdout or result.stderr)

    if any(folder.rglob(f"{REPORTS}.*.rec")):
        return
    recorder = Recorder(folder / "records", REPORTS)
    copies = sorted(folder.rglob("*.as-run"))
    report("command", ["report"], copies)
    for copy in [copy for copy in copies if copy.stem in SOURCES][:1]:
        for name, edit in _EDITS.items():
            with tempfile.TemporaryDirectory() as scratch:
                shutil.copytree(copy, scratch, dirs_exist_ok=True)
                file = max(Path(scratch).rglob("*.jsonl"), key=lambda path: path.stat().st_size)
                file.write_text("".join(edit(file.read_text().splitlines(keepends=True))))
                report("edited", [name], [Path(scratch)])
