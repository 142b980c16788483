"""The smallest set: a source, a relay and an edge, each with a file written by hand."""

import json
import re
import time
from collections.abc import Sequence
from pathlib import Path

from .. import case
from ..case import VERBOSE, verdict
from ..logs import Event, frames_in_gaps, read_events
from ..ts import Frames
from .decoders import Result, Sink
from .sandbox import Process, sh, spawn_node


class Chain:
    """The nodes listen on 7000 to 7002, with status on 7080 to 7082, and viewers on 8080.

    `source` adds lines to the source's file. `edits` replaces text in a node's file, and `prefixes`
    has the words that a node runs under. `sink` is the edge's decoder, on port 6000.
    """

    def __init__(
        self,
        input: str | list[str] = "udp://127.0.0.1:5000",
        outputs: Sequence[str] = (),
        source: str = "",
        edits: dict[str, dict[str, str]] | None = None,
        prefixes: dict[str, str] | None = None,
    ) -> None:
        self._edits, self._prefixes = edits or {}, prefixes or {}
        self.sink = Sink(6000)
        self.nodes: dict[str, Process] = {}
        texts = {
            "source": f'listen = "127.0.0.1:7000"\ninput = {json.dumps(input)}\n'
            f'join = ["127.0.0.1:7001"]\n{source}\n',
            "relay": 'listen = "127.0.0.1:7001"\njoin = ["127.0.0.1:7000"]\n',
            "edge": 'listen = "127.0.0.1:7002"\njoin = ["127.0.0.1:7001"]\n'
            f'outputs = {json.dumps(["udp://127.0.0.1:6000", *outputs])}\n'
            '[viewers]\nlisten = "127.0.0.1:8080"\nopen = true\nthreads = 1\n',
        }
        sh(f"'{case.BIN}' keys new feed 2>&1")
        for port, (role, text) in enumerate(texts.items(), 7080):
            self._admit(role, role, f"{text}[status]\nlisten = {port}\n")
        for role in texts:
            self.start(role)
        time.sleep(2.5)
        for role, node in self.nodes.items():
            if node.poll() is not None:
                verdict(False, f"the {role} did not start: {Path(f'{role}.log').read_text().strip()}")

    def _admit(self, role: str, name: str, text: str) -> None:
        sh(f"'{case.BIN}' keys admit feed.admitting-key {role} {name} 2>&1")
        text = f'key = "{name}.key"\n{text}'
        for old, new in self._edits.get(name, {}).items():
            text = text.replace(old, new)
        Path(f"{name}.toml").write_text(text)

    def add_edge(self, name: str, outputs: list[str], more: str = "") -> None:
        text = f'join = ["127.0.0.1:7001"]\noutputs = {json.dumps(outputs)}\n'
        self._admit("edge", name, f"{text}[status]\nlisten = {7080 + len(self.nodes)}\n{more}")
        self.start(name)

    def add_twin(self) -> None:
        """A second edge, which serves viewers on port 8081."""
        self.add_edge("twin", [], '[viewers]\nlisten = "127.0.0.1:8081"\nopen = true\nthreads = 1\n')

    def add_standby(self, input: str = "rtp://127.0.0.1:5002") -> None:
        """A second source, which listens on 7003, with status on 7090."""
        text = f'listen = "127.0.0.1:7003"\ninput = "{input}"\nstandby = true\n'
        text += 'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n'
        self._admit("source", "standby", text)
        self.start("standby")

    def start(self, name: str) -> None:
        self.nodes[name] = spawn_node(name, f"{name}.toml", self._prefixes.get(name, "").split())

    def restart(self, name: str) -> None:
        self.nodes[name].kill()
        self.nodes[name].wait()
        self.start(name)

    def alive(self) -> bool:
        return all(node.poll() is None for node in self.nodes.values())

    def log(self, name: str, *events: str) -> list[Event]:
        return read_events(f"{name}.log", *events)

    def gaps(self, cause: str = "") -> int:
        return frames_in_gaps(self.log("edge", "gap"), cause)

    def holes(self) -> int:
        """How many breaks of unknown size the edge has logged."""
        return len(self.log("edge", "hole"))

    def excused(self) -> int:
        """Frames that the test's own busy host cost, as the edge logged them."""
        return self.gaps("woke too late")

    def finish(self, sent: Frames, wait: float = 2.0) -> Result:
        time.sleep(wait)
        result = Result(sent, self.sink)
        if VERBOSE:
            print(f"missing: {result.missing[:20]}; logged: {self.gaps()}; excused: {self.excused()}")
            self.show()
        return result

    def exact(self, result: Result) -> bool:
        return self.alive() and not result.foreign and len(result.missing) <= self.excused()

    def show(self, most: int = 9) -> None:
        """Prints the first lines of each log that could explain a failure."""
        for name in self.nodes:
            lines = list(filter(_is_telling, self.log(name)))
            for line in lines[:most]:
                print(f"  {name} {line['time'][14:23]} {line['event']}: {line['message'][:260]}")
            if len(lines) > most:
                print(f"  {name}: {len(lines) - most} more")


def _is_telling(line: Event) -> bool:
    if line["event"] in ("small_buffers", "started", "parent", "input_open"):
        return False
    if re.search("no standby|127.0.0.1:6000", line["message"]):
        return False
    return line["level"] != "info" or bool(re.match("input|output|gap|stall|parent", line["event"]))
