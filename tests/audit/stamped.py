"""UDP sockets whose datagrams carry the kernel's time of arrival."""

import socket
import struct
from typing import Any

_SO_TIMESTAMPNS = 35
_SO_RCVBUFFORCE = 33


def stamped_socket(host: str, port: int) -> socket.socket:
    sock = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
    sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
    sock.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 32 << 20)
    sock.bind((host, port))
    return sock


def receive(sock: socket.socket) -> tuple[bytes, int, Any]:
    """The datagram, its time in microseconds, and its sender."""
    data, extras, _, sender = sock.recvmsg(65536, 64)
    seconds, nanoseconds = struct.unpack("qq", extras[0][2])
    return data, seconds * 1_000_000 + nanoseconds // 1000, sender
