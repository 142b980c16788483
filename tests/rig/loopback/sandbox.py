"""The case's own namespace and folder, and the processes that end with it."""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from typing import Any

from .. import case

# Set by `enter`, before any script can import it.
DIR = ""
Process = subprocess.Popen[bytes]
children: list[Process] = []


def enter() -> None:
    global DIR
    if not os.environ.get("IN_OWN_NETWORK"):
        os.environ["IN_OWN_NETWORK"] = "1"
        new_network = "-n" if os.geteuid() == 0 else "-rn"
        os.execvp("unshare", ["unshare", new_network, sys.executable, "-B", *sys.argv])
    sh("ip link set lo up")
    DIR = tempfile.mkdtemp(prefix="case-")
    os.chdir(DIR)
    atexit.register(_clean_up)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))


def _clean_up() -> None:
    for child in children:
        child.kill()
        child.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def sh(command: str) -> bytes:
    return subprocess.check_output(command, shell=True, stdin=subprocess.DEVNULL)


def spawn(words: Sequence[str], **options: Any) -> Process:
    quiet: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
    children.append(subprocess.Popen(words, **(quiet | options)))
    return children[-1]


def spawn_node(name: str, file: str, prefix: Sequence[str] = ()) -> Process:
    """Its log is added to NAME.log."""
    with open(f"{name}.log", "a") as log:
        return spawn([*prefix, case.BIN, "run", file], stderr=log)


def stall(process: Process, seconds: float) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.send_signal(signal.SIGCONT)


def firewall(*rules: str) -> None:
    """Replaces the input rules; with none, the network is whole again."""
    chain = ["chain i {", "type filter hook input priority 0", *rules, "}"]
    text = "\n".join(["flush ruleset", "table inet t {", *chain, "}\n"])
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def cut_off(*ports: int) -> None:
    firewall(*[f"udp {side} {port} drop" for port in ports for side in ("sport", "dport")])
