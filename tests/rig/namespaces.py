"""The kernel's namespaces, for which Python 3.11 has no calls of its own."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator

libc = ctypes.CDLL(None, use_errno=True)
_CLONE_NEWNS, _CLONE_NEWNET = 0x20000, 0x40000000


def checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def inside(network: str) -> Iterator[None]:
    """Moves this thread into the network namespace at that path. Sockets opened there stay there."""
    with open("/proc/thread-self/ns/net") as home, open(network) as there:
        checked(libc.setns(there.fileno(), _CLONE_NEWNET))
        try:
            yield
        finally:
            checked(libc.setns(home.fileno(), _CLONE_NEWNET))


def own_mounts() -> None:
    """From now on, what this process and its children mount is seen by nobody else."""
    checked(libc.unshare(_CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
