#!/usr/bin/python3 -B
"""ristsender sends a feed over two paths to one RIST input, each carrying everything. One is perfect. The other's queue grows to 4 s for
a while, as a mobile link's does. Right outcome: no frame is lost or wrong. With `shared` the paths take turns, and the first repairs.
With `control` the queue grows only to 2.5 s. With `librist`, ristreceiver takes the paths and hands the feed over by UDP."""
import sys
sys.dont_write_bytecode = True
from rig import *
import queue


class Path:
    """Keeps its order. Only the way to the source is slow."""

    def __init__(self, port):
        self.delay, self.queue = 0.01, queue.Queue()
        self.near, self.far = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
        self.near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.near.bind(("127.0.0.1", port))
        self.far.bind(("127.0.0.1", 0))
        for job in (self.take, self.give, self.answer):
            threading.Thread(target=job, daemon=True).start()

    def take(self):
        while True:
            data, self.sender = self.near.recvfrom(2000)
            self.queue.put((time.time() + self.delay, data))

    def give(self):
        while True:
            due, data = self.queue.get()
            time.sleep(max(0, due - time.time()))
            self.far.sendto(data, ("127.0.0.1", 5100))

    def answer(self):
        while True:
            data = self.far.recv(2000)
            self.near.sendto(data, self.sender)


def congest():
    for step in range(1, 81):
        slow.delay = (2.5 if "control" in sys.argv else 4) * step / 80
        time.sleep(.05)
    time.sleep(4)
    slow.delay = 0.01


feed = frames(clip(24, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", rate=60))
if "librist" in sys.argv:
    spawn(["ristreceiver", "-i", "rist://@127.0.0.1:5100", "-o", "udp://127.0.0.1:5000"])
rig = Rig("udp://127.0.0.1:5000" if "librist" in sys.argv else "rist://@127.0.0.1:5100")
fast, slow, weight = Path(5200), Path(5300), 5 if "shared" in sys.argv else 0
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", f"rist://127.0.0.1:5200?weight={weight},rist://127.0.0.1:5300?weight={weight}"])
time.sleep(2)
later(4, congest)
result = rig.finish(play(feed, udp(4000)), 3)
lost = [index for index in result.missing if 60 <= index < result.sent - 1]
verdict(rig.alive() and len(lost) <= rig.excused() and not result.foreign,
        f"{len(lost)} of {result.sent} frames missing {lost[:1] + lost[-1:]}, {result.foreign} foreign bytes; the edge logs gaps of {rig.gaps()}")
