"""Runs every machine of a plan on this host, each in a network namespace of its own."""

import subprocess
import sys
import time
from pathlib import Path

from tests.rig.threads import in_background

from .machine import record_host_stalls
from .network import Network
from .plan import HOST, Plan
from .record import Recorder

# Other work on the host must not starve the encoder and the receivers. Nodes do not inherit this.
_PROMPTLY = ["chrt", "--rr", "1"]


def run_on_one_host(plan: Plan, folder: Path) -> None:
    recorder = Recorder(folder / "records", HOST)
    in_background(record_host_stalls, recorder, folder)
    network = Network(plan, recorder)
    start_s = time.time() + 5
    machines = [
        subprocess.Popen(
            ["nsenter", f"--net={namespace}", *_PROMPTLY, "setpriv", "--pdeathsig", "KILL"]
            + [sys.executable, "-m", "tests.audit", "machine", str(folder), "--index", str(index)]
            + ["--start", str(start_s), "--shared-host"]
            + ["--out", str(folder / "records"), "--home", str(folder / name)],
            cwd=Path(__file__).parents[2],
        )
        for index, (name, namespace) in enumerate(network.namespaces.items())
    ]
    network.run(start_s)
    for machine in machines:
        machine.wait()
    network.close()
