"""Asks an edge's HTTP ports, as viewers and monitors do."""

import http.client
import os
import re
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from ..threads import in_background, later
from .sandbox import Process, spawn

WEB = "http://127.0.0.1:8080/"
# It ignores any proxy that the environment names.
open_url = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def get(name: str, timeout: float = 16, base: str = WEB) -> bytes | None:
    try:
        return bytes(open_url(base + name, timeout=timeout).read())
    except OSError:
        return None


def fetch(port: int, path: str) -> bytes | None:
    return get(path, 2, f"http://127.0.0.1:{port}")


def ask(port: int, path: str, timeout: float = 3, **headers: str) -> tuple[int, bytes]:
    """The status and body of an answer. The status is 0 if none came."""
    named = {key.replace("_", "-"): value for key, value in headers.items()}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/{path}", headers=named)
    try:
        return 200, open_url(request, timeout=timeout).read()
    except urllib.error.HTTPError as error:
        return error.code, b""
    except OSError:
        return 0, b""


def segments_in(playlist: bytes) -> list[str]:
    return [line for line in playlist.decode().splitlines() if line and not line.startswith("#")]


def follow(port: int, folder: str = "feeds/channel/") -> dict[str, bytes]:
    """Fetches each segment that the playlist comes to list. Returns the dictionary that they are put in."""
    got: dict[str, bytes] = {}

    def run() -> None:
        while True:
            for name in segments_in(ask(port, folder + "live.m3u8")[1]):
                if name not in got and (body := ask(port, folder + name)[1]):
                    got[name] = body
            time.sleep(0.3)

    in_background(run)
    return got


def playlist_faults(playlist: bytes | None) -> list[str]:
    """The segments and parts that are longer than its targets allow."""
    if not playlist:
        return ["no playlist"]
    text = playlist.decode()
    target = int(re.findall(r"TARGETDURATION:(\d+)", text)[0])
    part_target = float(re.findall(r"PART-TARGET=([\d.]+)", text)[0])
    segments, parts = (re.findall(tag + r"([\d.]+)", text) for tag in ("EXTINF:", "PART:DURATION="))
    faults = [f"a segment of {s} s, target {target}" for s in segments if round(float(s)) > target]
    return faults + [f"a part of {s} s, target {part_target}" for s in parts if float(s) > part_target]


class Viewer:
    """ffmpeg, which joins after `after` seconds and decodes `seconds` of video."""

    def __init__(self, name: str, after: float, seconds: float, stream: str = "v") -> None:
        self.name, self.file = name, f"viewer-{id(self)}"
        self.process: Process | None = None
        command = f"ffmpeg -v error -threads 1 -analyzeduration 1500000 -i {WEB}{name}"
        command += f" -map 0:{stream}:0 -t {seconds} -vsync passthrough -flush_packets 1"
        later(after, lambda: self._join([*command.split(), "-f", "framecrc", self.file]))

    def _join(self, words: list[str]) -> None:
        with open(f"{self.file}.err", "w") as errors:
            self.process = spawn(words, stderr=errors)

    def pictures(self) -> int:
        lines = Path(self.file).read_text().splitlines() if os.path.exists(self.file) else []
        return sum(not line.startswith("#") for line in lines)

    def errors(self) -> list[str]:
        return Path(f"{self.file}.err").read_text().splitlines() if self.process else []

    def __str__(self) -> str:
        errors = self.errors()
        first = f" ({errors[0][:110]})" if errors else ""
        return f"{self.name}: {self.pictures()} pictures, {len(errors)} errors{first}"


class LowLatencyPlayers:
    """Players that follow the playlist's hints through the proxy on port 8000.

    For each, `longest` is its longest wait so far, `parts` counts what it got, and `asked` is when
    it made the request that it is still waiting on."""

    def __init__(self, count: int) -> None:
        self.longest, self.parts = [0.0] * count, [0] * count
        self.asked: list[float | None] = [None] * count
        # The players end when nginx does.
        threading.excepthook = lambda _: None

    def play(self, n: int) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", 8000)

        def ask(name: str) -> bytes:
            self.asked[n] = began = time.time()
            connection.request("GET", f"/token-of-viewer-number-{n}/{name}")
            response = connection.getresponse()
            body = response.read()
            self.longest[n], self.asked[n] = max(self.longest[n], time.time() - began), None
            return body if response.status == 200 else b""

        query = ""
        while True:
            playlist = ask(f"live.m3u8{query}").decode()
            if hint := re.search(r'HINT:TYPE=PART,URI="(\d+-(\d+)\.(\d+)\.ts)"', playlist):
                query = f"?_HLS_msn={hint[2]}&_HLS_part={hint[3]}"
                self.parts[n] += bool(ask(hint[1]))
            else:
                query = ""
                time.sleep(0.2)
