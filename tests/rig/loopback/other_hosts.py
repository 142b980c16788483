"""Further network namespaces, joined to the case's own by cables."""

import os
import time
from collections.abc import Sequence

from .sandbox import sh, spawn


class Host:
    """Put `prefix` before a command to run it there, and open sockets `inside(host.netns)`."""

    def __init__(self, pid: int) -> None:
        self.pid, self.netns, self.prefix = pid, f"/proc/{pid}/ns/net", f"nsenter -t {pid} -n"

    def run(self, *commands: str) -> None:
        for command in commands:
            sh(f"{self.prefix} {command}")


HERE = Host(os.getpid())
# A host, the name of its interface, and that interface's addresses.
End = tuple[Host, str, Sequence[str]]


def new_host() -> Host:
    host = Host(spawn(["unshare", "-n", "sleep", "600"]).pid)
    while os.readlink(host.netns) == os.readlink(HERE.netns):
        time.sleep(0.02)
    host.run("ip link set lo up")
    return host


def cable(near: End, far: End) -> None:
    near[0].run(f"ip link add name {near[1]} type veth peer name {far[1]} netns {far[0].pid}")
    for host, interface, _ in (near, far):
        host.run(f"ip link set {interface} up")
    for host, interface, addresses in (near, far):
        for address in addresses:
            host.run(f"ip address add dev {interface} {address} {'nodad' * (':' in address)}")
