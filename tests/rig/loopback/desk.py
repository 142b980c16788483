"""Works as an operator does: with commands, a plan in desk/, and hosts in folders of their own."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from .. import case
from ..case import VERBOSE, cannot_judge, given, verdict
from ..logs import Event, read_events
from ..threads import comes_about
from .sandbox import Process, sh, spawn, spawn_node

# How long a command may take. A case whose commands wait for hosts that are away may raise it.
PATIENCE_S = 30
KEY = "desk/cup.admitting-key"
Row = dict[str, Any]
nodes: dict[str, Process] = {}


def run(*words: str, date: str | None = None) -> tuple[int, str]:
    """Runs a command, if need be on a machine with a wrong date. Returns its exit code and output."""
    ended = subprocess.run(
        # A lane's clock would hide faketime's.
        [*(["env", "-u", "LD_PRELOAD", "faketime", "-f", date] if date else []), case.BIN, *words],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=PATIENCE_S,
        env=os.environ | {"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"},
    )
    if VERBOSE:
        print("$", date or "", *words[:12], "->", ended.returncode)
        print(ended.stdout[:1800], end="", flush=True)
    return ended.returncode, ended.stdout


def run_in_one_line(*words: str, date: str | None = None) -> tuple[int, str]:
    code, said = run(*words, date=date)
    return code, " ".join(said.split())


def must(*words: str) -> None:
    code, said = run(*words)
    if code:
        verdict(False, f"{words} said {said!r}")


def done(*words: str, patience: float = 20) -> str:
    """Repeats a command of the set-up until it is done."""
    ends = time.time() + patience
    while True:
        code, said = run_in_one_line(*words)
        if code == 0:
            return said
        if time.time() > ends:
            cannot_judge(f"{words[0]} said {said!r}")
        time.sleep(0.5)


def done_at_once(*words: str) -> str:
    return done(*words, patience=0)


def begin(*words: str) -> Process:
    """Starts a command, and does not wait for its `outcome`."""
    return spawn([case.BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def outcome(command: Process) -> tuple[int, str]:
    said = command.communicate(timeout=90)[0].decode()
    return command.returncode, " ".join(said.split())


def order(command: str, *words: str) -> None:
    """Gives a command with the plan's admitting key, at the host `source`."""
    must(command, KEY, file("source"), *words)


def write(plan: str, folder: str = "desk") -> None:
    os.makedirs(folder, exist_ok=True)
    Path(folder, "cup.toml").write_text(plan)


def install(*hosts: str) -> None:
    for name in hosts:
        shutil.copytree(f"desk/hosts/{name}", f"hosts/{name}", dirs_exist_ok=True)


def deploy(plan: str) -> list[str]:
    """Makes and installs the files of every host in the plan, and returns their names."""
    write(plan)
    must("plan", "desk/cup.toml")
    hosts = os.listdir("desk/hosts")
    install(*hosts)
    return hosts


def apply(plan: str) -> None:
    write(plan)
    must("apply", "desk/cup.toml")


def host(role: str, name: str, text: str, *admit: str) -> None:
    """Admits a host by hand, and writes its file."""
    if not os.path.exists("cup.admitting-key"):
        run("keys", "new", "cup")
    run("keys", "admit", "cup.admitting-key", role, name, *admit)
    Path(f"{name}.toml").write_text(f'key = "{name}.key"\n{text}\n')


def server_keys(port: int, *joins: int) -> str:
    """The keys of a source or a relay on this port, which joins those."""
    join = json.dumps([f"127.0.0.1:{other}" for other in joins])
    return f'listen = "127.0.0.1:{port}"\njoin = {join}\nstatus.listen = {port + 80}'


def file(name: str) -> str:
    """The file of a host that was admitted by hand, or else by a plan."""
    return f"{name}.toml" if os.path.exists(f"{name}.toml") else f"hosts/{name}/node.toml"


def start(*hosts: str) -> None:
    for name in hosts:
        nodes[name] = spawn_node(name, file(name))


def await_start() -> None:
    """Waits until every host has logged its first start, which is slow on a busy machine."""
    have_started = comes_about(lambda: all(log(name, "started") for name in nodes), PATIENCE_S, 0.1)
    given(have_started, "the hosts did not start")


def stop(*hosts: str) -> None:
    for name in hosts:
        nodes[name].terminate()
        nodes[name].wait()


def kill(*hosts: str) -> None:
    for name in hosts:
        nodes[name].kill()
        nodes[name].wait()


def log(name: str, *events: str) -> list[Event]:
    return read_events(f"{name}.log", *events)


def _report_rows(name: str, *words: str) -> list[Row]:
    return list(json.loads(sh(f"'{case.BIN}' report {file(name)} --json {' '.join(words)}"))["sites"])


def report(name: str, *words: str) -> dict[str, Row]:
    return {row["site"]: row for row in _report_rows(name, *words)}


def report_by_feed(name: str, *words: str) -> dict[tuple[str, str], Row]:
    return {(row["site"], row["feed"]): row for row in _report_rows(name, *words)}


def date(moment: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))


def until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
