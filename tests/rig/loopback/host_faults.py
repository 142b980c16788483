"""Makes the host's disks, names and kernel misbehave. What mounts needs `own_mounts` first."""

import atexit
import mmap
import os
import socket
import struct
from pathlib import Path

from .. import case
from ..namespaces import checked, libc
from ..native import preloading
from ..threads import in_background
from .sandbox import DIR, sh

_MNT_DETACH = 2
_MOCK_HEAD = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define REAL(f) static __typeof__(f)* real; if (!real) real = dlsym(RTLD_NEXT, #f)
"""
_PASSING_TIME = """
static volatile long long* passed;
__attribute__((constructor)) static void begin(void) {
  passed = mmap(0, 8, PROT_READ, MAP_SHARED, open("passed", O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  REAL(clock_gettime);
  const int result = real(clock, time);
  const int counts = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_BOOTTIME;
  if (passed && counts) time->tv_sec += *passed;
  return result;
}
"""


def hang(folder: str) -> None:
    """From now on nothing under this folder answers, as on a share whose server is away."""
    device = os.open("/dev/fuse", os.O_RDWR | os.O_CLOEXEC)
    path = os.path.abspath(folder).encode()
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device
    checked(libc.mount(b"disk", path, b"fuse", 0, options))
    # These run in reverse order.
    atexit.register(libc.umount2, path, _MNT_DETACH)
    atexit.register(os.close, device)


def mock(code: str) -> str:
    """Builds C that stands in for some of the kernel's answers. Returns the prefix that loads it."""
    Path("mock.c").write_text(_MOCK_HEAD + code)
    sh("cc -shared -fPIC -o mock.so mock.c -ldl")
    return "env LD_PRELOAD=" + preloading(f"{DIR}/mock.so")


def mock_passing_time() -> tuple[str, mmap.mmap]:
    """Returns a prefix, and an int64 of the seconds that have passed for nodes under it."""
    Path("passed").write_bytes(bytes(8))
    return mock(_PASSING_TIME), mmap.mmap(os.open("passed", os.O_RDWR), 8)


def give_nodes_own_hosts_file() -> Path:
    """What is written to the returned file is /etc/hosts to every node that starts after this."""
    bind = f'mount --bind "{DIR}/hosts" /etc/hosts && exec "$0" "$@"'
    program = Path(DIR, "program")
    program.write_text(f"#!/bin/sh\nexec unshare -m sh -c '{bind}' '{case.BIN}' \"$@\"\n")
    program.chmod(0o700)
    case.BIN = str(program)
    return Path(DIR, "hosts")


class NameServers:
    """The host's two, with the resolver's default waits. Every name is 127.0.0.1 until `silent`."""

    def __init__(self) -> None:
        self.silent = False
        addresses = "127.0.0.53", "127.0.0.54"
        resolvers = "".join(f"nameserver {address}\n" for address in addresses)
        for name, text in {"resolv.conf": resolvers, "nsswitch.conf": "hosts: dns\n"}.items():
            Path(name).write_text(text)
            sh(f"mount --bind {name} /etc/{name}")
        for address in addresses:
            server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            server.bind((address, 53))
            in_background(self._serve, server)

    def _serve(self, server: socket.socket) -> None:
        while True:
            query, asker = server.recvfrom(1500)
            end = query.index(0, 12) + 5
            is_v4 = query[end - 4 : end - 2] == b"\0\1"
            header = query[:2] + struct.pack(">5H", 0x8180, 1, is_v4, 0, 0)
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" if is_v4 else b""
            if not self.silent:
                server.sendto(header + query[12:end] + answer, asker)
