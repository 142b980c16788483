"""Reads and works the wall in Chromium, as an operator does. PICTURES=FOLDER saves pictures of it."""

import os
import time
from pathlib import Path

from .api import PORT, require
from .browser import Browser


class Wall(Browser):
    def __init__(self) -> None:
        super().__init__(options="--ignore-certificate-errors --window-size=1366,900")

    def text(self, selector: str) -> str:
        return self.run(f"document.querySelector({selector!r})?.innerText") or ""

    def shows(self, selector: str, words: str, picture: str | None = None, patience_s: float = 60) -> None:
        ends = time.time() + patience_s
        while words not in (shown := self.text(selector)) and time.time() < ends:
            time.sleep(0.2)
        require(words in shown, f"{selector} never showed {words}, but: {shown or self.text('body')}")
        require(not any(word in self.text("body") for word in ("undefined", "NaN", "null")), self.text("body"))
        if picture and "PICTURES" in os.environ:
            Path(os.environ["PICTURES"], f"{picture}.png").write_bytes(self.picture())

    def click(self, selector: str) -> None:
        self.run(f"document.querySelector({selector!r}).click()", as_user=True)

    def sign_in(self, secret: str) -> None:
        self.run(f"api.value = 'https://localhost:{PORT}'; token.value = '{secret}'")
        self.click("#sign-in button")
