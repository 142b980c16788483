"""Ways in which a host's line or its machine misleads its clock."""

import random
import signal
import socket
import time
from collections.abc import Callable, Sequence

from ..case import SEED
from ..sockets import SO_RCVBUFFORCE, TCP_CONGESTION
from ..threads import in_background
from .tournament import Tournament


class SpareLine:
    """Lengthens these edges' paths each way, by `longer_ms` and a jitter that is drawn every 50 ms."""

    def __init__(self, rig: Tournament, edges: Sequence[str], longer_ms: float, jitter_ms: float):
        self._rig, self._edges = rig, edges
        self._longer_ms, self._jitter_ms = longer_ms, jitter_ms
        self._draw = random.Random(SEED)
        self._added_ms = {(edge, is_out): 0.0 for edge in edges for is_out in (False, True)}

    def stay_on(self, until: float) -> None:
        while self._rig.now() < until:
            changes = []
            for (edge, is_out), added_ms in self._added_ms.items():
                delay_ms = self._longer_ms + self._draw.uniform(0, self._jitter_ms)
                self._added_ms[edge, is_out] = delay_ms
                for other in self._rig.nodes:
                    sender, receiver = (edge, other) if is_out else (other, edge)
                    if other != edge:
                        changes.append(("delay", sender, receiver, delay_ms - added_ms))
            self._rig.world.change(changes)
            time.sleep(0.05)


def transfer(rig: Tournament, sender: str, receiver: str, window: int, until: float) -> None:
    """A TCP transfer that its window limits, and which therefore keeps a steady queue."""
    listener = rig.open_socket(receiver, socket.SOCK_STREAM)
    listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, window)
    listener.bind((rig.world.ip(receiver), 0))
    listener.listen()
    out = rig.open_socket(sender, socket.SOCK_STREAM)
    out.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
    out.connect(listener.getsockname())
    into = listener.accept()[0]

    def repeat(action: Callable[[], object]) -> None:
        while rig.now() < until:
            action()

    in_background(repeat, lambda: out.sendall(bytes(16384)))
    in_background(repeat, lambda: into.recv(1 << 20))


def pause(rig: Tournament, node: str, seconds: float, with_its_clocks: bool) -> None:
    """Stops the node for that long. A paused virtual machine's clocks stand still as well."""
    rig.world.signal(node, signal.SIGSTOP)
    began = time.time()
    time.sleep(seconds)
    if with_its_clocks:
        lost_ms = (time.time() - began) * 1e3
        rig.clocks[node].change(step_ms=-lost_ms, jump_ms=-lost_ms)
    rig.world.signal(node, signal.SIGCONT)
