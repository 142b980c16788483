"""Threads that do not keep a finished test from ending, and waiting."""

import threading
import time
from collections.abc import Callable


def in_background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def later(seconds: float, action: Callable[[], object]) -> None:
    timer = threading.Timer(seconds, action)
    timer.daemon = True
    timer.start()


def comes_about(holds: Callable[[], object], patience_s: float, every_s: float = 0.2) -> bool:
    ends = time.time() + patience_s
    while not holds():
        if time.time() >= ends:
            return False
        time.sleep(every_s)
    return True
