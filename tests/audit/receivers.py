"""What stands behind an edge: a decoder, an SRT receiver, two viewers that record, and a crowd."""

import contextlib
import http.client
import re
import selectors
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from urllib.parse import urljoin

from .deploy import DECODER_PORTS, RTP_PORT, SRT_PORT, TOKEN, VIEWER_PORT
from .frames import EMPTY_PART, FRAME_START, FrameCutter, digest, packets_of
from .plan import MAIN
from .record import Recorder, now_us, of_feed
from .stamped import receive, stamped_socket

SILENCE_S = 0.25  # After this a decoder takes the frame in hand to be whole.
_Place = tuple[int, int]  # A segment's number, and a part's within it.
_FEED_PATH = f"/{TOKEN}/feeds/{MAIN}/"
_CROWD = 25
_STUCK_VIEWERS = 5


def record_decoder(recorder: Recorder, feed: str) -> None:
    sock = stamped_socket("127.0.0.1", DECODER_PORTS[feed])
    sock.settimeout(SILENCE_S)
    cutter = FrameCutter(recorder, of_feed("udp", feed))
    while True:
        try:
            data, at_us, _ = receive(sock)
            cutter.take(data, at_us)
        except TimeoutError:
            cutter.end_frame()


def _record_rtp_frame(recorder: Recorder, datagrams: list[bytes], at_us: int) -> None:
    """[the payload's hash, all bytes' hash, first sequence, stamp, datagrams, is well formed]"""
    heads = [struct.unpack_from(">BBHI", datagram) for datagram in datagrams]
    first, stamp = heads[0][2:]
    is_sound = all(
        (version, kind & 0x7F, sequence) == (0x80, 33, (first + at) % 2**16)
        for at, (version, kind, sequence, _) in enumerate(heads)
    )
    hashes = digest(b"".join(d[12:] for d in datagrams)), digest(b"".join(datagrams))
    recorder.add("rtp", *hashes, first, stamp, len(datagrams), is_sound, at_us=at_us)


def record_rtp(recorder: Recorder) -> None:
    sock = stamped_socket("127.0.0.1", RTP_PORT)
    sock.settimeout(SILENCE_S)
    datagrams: list[bytes] = []
    first_us = 0
    while True:
        try:
            data, at_us, _ = receive(sock)
        except TimeoutError:
            data = b""
        if datagrams and (not data or data.startswith(FRAME_START, 12)):
            _record_rtp_frame(recorder, datagrams, first_us)
            datagrams = []
        if data:
            first_us = first_us if datagrams else at_us
            datagrams.append(data)


def record_connections(
    recorder: Recorder, stream: str, connect: Callable[[], Iterator[bytes]]
) -> None:
    """Connects again and again. The frame in hand when a connection breaks is not recorded."""
    while True:
        cutter = FrameCutter(recorder, stream, ignore_tables=stream != "srt")
        with contextlib.suppress(OSError, http.client.HTTPException):
            for index, data in enumerate(connect()):
                if index == 0:
                    recorder.add("connected", stream)
                cutter.take(data, now_us())
        time.sleep(0.3)


def srt_stream() -> Iterator[bytes]:
    # It must not outlive the recorder, and while it waits for a peer no broken pipe would end it.
    command = (
        f"setpriv --pdeathsig KILL srt-live-transmit -q -a no srt://127.0.0.1:{SRT_PORT} file://con"
    )
    with subprocess.Popen(
        command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0
    ) as receiver:
        assert receiver.stdout
        while data := receiver.stdout.read(65536):
            yield data


def _get(connection: http.client.HTTPConnection, path: str) -> http.client.HTTPResponse:
    connection.request("GET", urljoin(_FEED_PATH, path))
    response = connection.getresponse()
    if response.status != 200:
        raise http.client.HTTPException(response.status)
    return response


def _connect() -> contextlib.closing[http.client.HTTPConnection]:
    return contextlib.closing(http.client.HTTPConnection("127.0.0.1", VIEWER_PORT, timeout=20))


def http_ts_stream() -> Iterator[bytes]:
    with _connect() as connection:
        response = _get(connection, "live.ts")
        while data := response.read1(65536):
            yield data


def _listed(playlist: str) -> tuple[list[tuple[str, _Place, str]], _Place]:
    """The kind, place and address of each thing to fetch, and the place that comes next.

    A segment is fetched whole if its parts are not listed, as when a playlist starts again.
    """
    segment = part = 0
    is_gap = False
    listed = []
    for line in playlist.splitlines():
        if line.startswith("#EXT-X-MEDIA-SEQUENCE:"):
            segment = int(line.split(":")[1])
        elif match := re.match(r'#EXT-X-PART:.*URI="([^"]+)"', line):
            if "GAP=YES" not in line:
                listed.append(("hls_part", (segment, part), match[1]))
            part += 1
        elif line == "#EXT-X-GAP":
            is_gap = True
        elif line and not line.startswith("#"):
            if part == 0 and not is_gap:
                listed.append(("hls_segment", (segment, 0), line))
            segment, part, is_gap = segment + 1, 0, False
    return listed, (segment, part)


def hls_stream(recorder: Recorder) -> Iterator[bytes]:
    """Follows the low-latency playlist by blocking reloads."""
    with _connect() as connection:
        path = "live.m3u8"
        playlist = _get(connection, path).read().decode()
        if "#EXT-X-STREAM-INF" in playlist:
            path = next(line for line in playlist.splitlines() if line and line[0] != "#")
            playlist = _get(connection, path).read().decode()
        _, wanted = _listed(playlist)
        last = b""
        while True:
            reload = _get(connection, f"{path}?_HLS_msn={wanted[0]}&_HLS_part={wanted[1]}")
            listed, following = _listed(reload.read().decode())
            for kind, place, address in listed:
                is_begun = kind == "hls_segment" and place[0] == wanted[0] and wanted[1] > 0
                if place >= wanted or (is_begun and last):
                    data = _get(connection, address).read()
                    recorder.add(kind, address, place, digest(data))
                    if kind == "hls_segment":
                        data = b"".join(p for p in packets_of(data) if p != EMPTY_PART)
                    if is_begun and last in data:
                        data = data.partition(last)[2]
                    if data and data != EMPTY_PART:
                        last = data
                        yield data
            wanted = following


def be_a_crowd() -> None:
    """Viewers that read and discard, and a few that never read."""
    scratch = bytearray(1 << 20)
    while True:
        time.sleep(1)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            selector = stack.enter_context(selectors.DefaultSelector())
            for index in range(_CROWD + _STUCK_VIEWERS):
                viewer = stack.enter_context(socket.create_connection(("127.0.0.1", VIEWER_PORT)))
                viewer.sendall(f"GET {_FEED_PATH}live.ts HTTP/1.1\r\nHost: edge\r\n\r\n".encode())
                if index < _CROWD:
                    selector.register(viewer, selectors.EVENT_READ, viewer)
            while all(key.data.recv_into(scratch) for key, _ in selector.select()):
                time.sleep(0.05)
