"""Socket options that Python does not name, and the kernel's stamps on datagrams."""

import socket
import struct

SO_RCVBUFFORCE, SO_TIMESTAMPNS, TCP_CONGESTION = 33, 35, 13


def stamp_arrivals(listener: socket.socket) -> None:
    listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)


def receive_stamped(listener: socket.socket) -> tuple[float, bytes]:
    data, notes, _, _ = listener.recvmsg(65536, 64)
    seconds, nanoseconds = struct.unpack("qq", notes[0][2])
    return seconds + nanoseconds / 1e9, data
