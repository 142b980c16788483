"""Takes MPEG transport streams apart, and changes them."""

import struct
import time
from collections.abc import Iterable

PACKET, DATAGRAM = 188, 1316
VIDEO_PID, PMT_PID = 0x100, 0x1000
# The section that lists one program, whose table has that PID.
PAT = bytes([0, 0xB0, 13, 0, 1, 0xC1, 0, 0, 0, 1, 0xF0, 0])
NULL = b"\x47\x1f\xff\x10" + b"\xff" * 184
# Each frame's time in seconds, and its bytes.
Frames = list[tuple[float, bytes]]


def packets(data: bytes) -> list[bytes]:
    return [data[at : at + PACKET] for at in range(0, len(data) - PACKET + 1, PACKET)]


def pid(packet: bytes) -> int:
    return (packet[1] & 31) << 8 | packet[2]


def payload(packet: bytes) -> bytes:
    if not packet[3] & 0x10:
        return b""
    return packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]


def stamp(field: bytes) -> int:
    """The PTS or DTS in these five bytes."""
    high = (field[0] >> 1 & 7) << 30 | field[1] << 22 | field[2] >> 1 << 15
    return high | field[3] << 7 | field[4] >> 1


def stamp_field(prefix: int, ticks: int) -> bytes:
    """The five bytes of a PTS or DTS."""
    ticks %= 2**33
    return struct.pack(">BHH", prefix << 4 | ticks >> 29 & 14 | 1, ticks >> 14 & 0xFFFF | 1, ticks << 1 & 0xFFFF | 1)


def pcr_field(ticks: int, is_key: bool) -> bytes:
    """An adaptation field that opens a picture, without its length."""
    return bytes([0x50 if is_key else 0x10]) + (ticks % 2**33 << 15 | 0x7E00).to_bytes(6, "big")


def video_of(data: bytes) -> bytes:
    return b"".join(packet for packet in packets(data) if pid(packet) == VIDEO_PID)


def frames(data: bytes, video: int = VIDEO_PID) -> Frames:
    """The stream, cut at each video PES and timed by its DTS."""
    now, has_begun = 0.0, False
    last: int | None = None
    cut = [(now, bytearray())]
    for packet in packets(data):
        if pid(packet) == video and packet[1] & 0x40:
            pes = payload(packet)
            if len(pes) >= 14 and pes[7] & 0x80:
                dts = stamp(pes[14:19] if pes[7] & 0x40 else pes[9:14])
                step = 0 if last is None else (dts - last) % 2**33 / 90000
                now, last = now + (step if step < 10 else 1 / 30), dts
            if has_begun:
                cut.append((now, bytearray()))
            has_begun = True
        cut[-1][1].extend(packet)
    return [(at, bytes(frame)) for at, frame in cut]


def pictures(data: bytes) -> list[bytes]:
    """The same cuts without the times, which is much faster."""
    starts = [at for at in range(0, len(data), PACKET) if _opens_picture(data, at)]
    return [bytes(data[begin:end]) for begin, end in zip([0, *starts[1:]], [*starts[1:], len(data)])]


def head(picture: bytes) -> bytes:
    """The packet that holds its time stamp."""
    starts = (at for at in range(0, len(picture), PACKET) if _opens_picture(picture, at))
    return next((picture[at : at + PACKET] for at in starts), b"")


def _opens_picture(data: bytes, at: int) -> bool:
    return data[at + 1 : at + 3] == b"\x41\x00"


def crc(data: bytes) -> bytes:
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte << 24
        for _ in range(8):
            value = (value << 1 ^ 0x04C11DB7 if value >> 31 else value << 1) & 0xFFFFFFFF
    return struct.pack(">I", value)


def table_packet(its_pid: int, counter: int, section: bytes) -> bytes:
    header = bytes([0x47, 0x40 | its_pid >> 8, its_pid & 255, 0x10 | counter & 15, 0])
    return (header + section + crc(section)).ljust(PACKET, b"\xff")


def recount(stream: Iterable[bytes], also_empty: bool = False) -> bytes:
    """Numbers each PID's packets afresh."""
    counts: dict[int, int] = {}
    numbered = []
    for packet in stream:
        if packet[3] & 0x10 or also_empty:
            counts[pid(packet)] = counts.get(pid(packet), -1) + 1
        counter = counts.get(pid(packet), 0) & 15
        numbered.append(packet[:3] + bytes([packet[3] & 0xF0 | counter]) + packet[4:])
    return b"".join(numbered)


def without_stamp(packet: bytes) -> bytes:
    """If the packet opens a picture, stuffing takes the place of its PTS and DTS."""
    if pid(packet) != VIDEO_PID or not packet[1] & 0x40:
        return packet
    at = PACKET - len(payload(packet))
    size = packet[at + 8]
    return packet[: at + 7] + bytes([0, size]) + b"\xff" * size + packet[at + 9 + size :]


def dying(feed: Frames, after: float, keep_the_rest: bool) -> Frames:
    """From `after` seconds on, padding stands in for the pictures, or for everything."""
    before = [packet for at, data in feed if at < after for packet in packets(data)]
    counter = [packet for packet in before if pid(packet) == VIDEO_PID][-1][3] & 15

    def emptied(packet: bytes) -> bytes:
        if not keep_the_rest:
            return NULL
        if pid(packet) != VIDEO_PID:
            return packet
        if packet[3] & 0x20 and packet[4] >= 7 and packet[5] & 0x10:
            bare_pcr = bytes([0x47, 1, 0, 0x20 | counter, 183, 0x10]) + packet[6:12]
            return bare_pcr.ljust(PACKET, b"\xff")
        return NULL

    return [(at, data if at < after else b"".join(map(emptied, packets(data)))) for at, data in feed]


def rtp_header(sequence: int, ssrc: int = 7, at: float | None = None) -> bytes:
    ticks = int((time.time() if at is None else at) * 90000)
    return struct.pack(">BBHII", 0x80, 33, sequence & 0xFFFF, ticks % 2**32, ssrc)
