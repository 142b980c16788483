"""Cuts a transport stream at its video PES starts, and records a hash of each frame."""

import hashlib

from .record import Recorder

PACKET = 188
VIDEO_PID = 0x100  # Also ffmpeg's default.
PMT_PID = 0x1000
FRAME_START = bytes([0x47, 0x40 | VIDEO_PID >> 8, VIDEO_PID & 0xFF])
# An HLS part in whose time the encoder made no picture holds this null packet, and nothing else.
EMPTY_PART = bytes([0x47, 0x1F, 0xFF, 0x10]).ljust(PACKET, b"\xff")


def digest(data: bytes | bytearray) -> str:
    return hashlib.sha256(data).hexdigest()[:12]


def packets_of(data: bytes | bytearray) -> list[bytes]:
    return [bytes(data[at : at + PACKET]) for at in range(0, len(data), PACKET)]


def pid_of(packet: bytes) -> int:
    return int.from_bytes(packet[1:3]) & 0x1FFF


def _without_tables(frame: bytearray) -> bytes:
    return b"".join(packet for packet in packets_of(frame) if pid_of(packet) not in (0, PMT_PID))


def video_of(frame: bytes | bytearray) -> bytes:
    return b"".join(packet for packet in packets_of(frame) if pid_of(packet) == VIDEO_PID)


class FrameCutter:
    """Records [stream, first byte's time, microseconds to the last, hash, hash without tables].

    Viewers are sent extra tables so that they can start, hence the second hash. Bytes before the
    first PES start count as a frame, so that nothing escapes the checker. Around a loss on the
    input a frame may rightly lack audio or tables, so then its video's hash is recorded too.
    """

    def __init__(self, recorder: Recorder, stream: str, ignore_tables: bool = False) -> None:
        self._recorder = recorder
        self._stream = stream
        self._ignore_tables = ignore_tables
        self._frame = bytearray()
        self._rest = b""
        self._first_us = self._last_us = 0

    def take(self, data: bytes, at_us: int) -> None:
        data = self._rest + data
        whole = len(data) - len(data) % PACKET
        for at in range(0, whole, PACKET):
            if data.startswith(FRAME_START, at):
                self.end_frame()
            if not self._frame:
                self._first_us = at_us
            self._frame += data[at : at + PACKET]
            self._last_us = at_us
        self._rest = data[whole:]

    def end_frame(self) -> None:
        frame, self._frame = self._frame, bytearray()
        if not frame:
            return
        hashes = [digest(frame)]
        if self._ignore_tables:
            hashes.append(digest(_without_tables(frame)))
        if self._recorder.is_near_input_loss(self._first_us):
            self._recorder.add("video", digest(video_of(frame)), *hashes)
        span_us = self._last_us - self._first_us
        self._recorder.add(self._stream, span_us, *hashes, at_us=self._first_us)
