#!/usr/bin/python3 -B
"""The link from ristsender to a RIST input (buffer 1 s) stalls for 1.5 s, and then delivers what it held, in order, as a radio link does.
Right outcome: what is overdue is skipped and logged, and the rest plays on time. With `long` the stall lasts 3 s, and with `control` 0.8 s."""
import sys
sys.dont_write_bytecode = True
from rig import *
import queue


class Path:
    """Keeps its order. Only the way to the source stalls."""

    def __init__(self, port):
        self.held_until, self.queue = 0, queue.Queue()
        self.near, self.far = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
        self.near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.near.bind(("127.0.0.1", port))
        self.far.bind(("127.0.0.1", 0))
        for job in (self.take, self.give, self.answer):
            threading.Thread(target=job, daemon=True).start()

    def take(self):
        while True:
            data, self.sender = self.near.recvfrom(2000)
            self.queue.put((max(time.time() + .01, self.held_until), data))

    def give(self):
        while True:
            due, data = self.queue.get()
            time.sleep(max(.0002, due - time.time()))
            self.far.sendto(data, ("127.0.0.1", 5100))

    def answer(self):
        while True:
            data = self.far.recv(2000)
            self.near.sendto(data, self.sender)


feed = frames(clip(16, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", "-omit_video_pes_length 0", rate=60))
rig = Rig("rist://@127.0.0.1:5100")
path = Path(5200)
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", "rist://127.0.0.1:5200"])
time.sleep(2)
stall = .8 if "control" in sys.argv else 3 if "long" in sys.argv else 1.5
later(5, lambda: setattr(path, "held_until", time.time() + stall))
result = rig.finish(play(feed, udp(4000)), 3)
delays = sorted(result.delays.values())
late = [delay for delay in delays if delay > delays[len(delays) // 2] + 100]
verdict(rig.alive() and not late and len(result.missing) <= rig.gaps() + 1,
        f"{len(late)} frames were over 100 ms late; {result}; the edge logs gaps of {rig.gaps()}")
