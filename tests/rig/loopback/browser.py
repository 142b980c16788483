"""Drives a page in Chromium through the DevTools protocol."""

import atexit
import base64
import fcntl
import itertools
import json
import os
import time
from typing import Any

from .sandbox import spawn

_OPTIONS = (
    "--headless=new --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server "
    "--remote-debugging-pipe"
)
_VIDEO = "document.querySelector('video')"


def increases(counts: list[int]) -> list[int]:
    """The steps of a count that begins afresh when the player does."""
    return [b - a if b >= a else b for a, b in itertools.pairwise(counts)]


class Browser:
    def __init__(self, profile: str = "browser", options: str = "") -> None:
        (its_input, self._orders), (self._answers, its_output) = os.pipe(), os.pipe()
        # Chromium wants them as 3 and 4, so they are first moved out of the way.
        ends = [fcntl.fcntl(end, fcntl.F_DUPFD, 100) for end in (its_input, its_output)]
        command = f"exec chromium {_OPTIONS} {options} --user-data-dir={profile} about:blank 3<&{ends[0]} 4>&{ends[1]}"
        spawn(["bash", "-c", command], pass_fds=ends)
        self._unread = b""
        self._session: dict[str, str] = {}
        target = self._call("Target.createTarget", url="about:blank")
        self._session = self._call("Target.attachToTarget", **target, flatten=True)
        atexit.register(self._close)

    def open(self, url: str) -> None:
        self._call("Page.navigate", url=url)

    def run(self, expression: str, as_user: bool = False) -> Any:
        options = {"returnByValue": True, "userGesture": as_user}
        return self._call("Runtime.evaluate", expression=expression, **options)["result"].get("value")

    def save_downloads_in(self, folder: str) -> None:
        self._call("Browser.setDownloadBehavior", behavior="allow", downloadPath=os.path.abspath(folder))

    def picture(self) -> bytes:
        return base64.b64decode(self._call("Page.captureScreenshot")["data"])

    def turn_sound_on(self) -> None:
        self.run("document.querySelector('#sound').click()", as_user=True)

    def pictures_each_second(self, seconds: int) -> list[int]:
        counts = []
        for _ in range(seconds + 1):
            count = f"{_VIDEO}.getVideoPlaybackQuality().totalVideoFrames"
            counts.append(self.run(count, as_user=True))
            time.sleep(1)
        return increases(counts)

    def watch(self, looks: int) -> tuple[list[int], set[str]]:
        """Looks once a second, unnoticed. Returns the pictures between the looks, and any errors."""
        counts, errors = [], set()
        state = "v => [v.getVideoPlaybackQuality().totalVideoFrames, v.error?.message.slice(0, 60)]"
        for _ in range(looks):
            time.sleep(1)
            count, error = self.run(f"({state})({_VIDEO})")
            counts.append(count)
            errors |= {error} - {None}
        return increases(counts), errors

    def _close(self) -> None:
        self._session = {}
        self._call("Browser.close")
        time.sleep(1)

    def _call(self, method: str, **parameters: object) -> Any:
        order = {"id": 1, "method": method, "params": parameters, **self._session}
        os.write(self._orders, json.dumps(order).encode() + b"\0")
        while True:
            while b"\0" not in self._unread:
                self._unread += os.read(self._answers, 65536)
            message, self._unread = self._unread.split(b"\0", 1)
            if "id" in (answer := json.loads(message)):
                return answer.get("result")
