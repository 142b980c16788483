#!/usr/bin/python3 -B
"""A source has two SRT legs of one stream. The second is perfect throughout. A queue on the first one's line grows to 3 s and drains again.
Right outcome: no frame is lost or late. With `rtp` the legs are RTP. With `control` the congested leg is listed second."""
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
    for step in [*range(1, 61), *[60] * 40, *(half / 2 for half in range(120, 0, -1))]:
        path.delay = step / 20
        time.sleep(.05)
    path.delay = .01


feed = frames(clip(24, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", "-omit_video_pes_length 0", rate=60))
scheme = "rtp" if "rtp" in sys.argv else "srt"
legs = [f"{scheme}://:5100", f"{scheme}://:5110"]
rig = Rig(legs[::-1] if "control" in sys.argv else legs)
path = Path(5200)
senders = [rtp(udp(port)) if scheme == "rtp" else srt_sender(f"srt://127.0.0.1:{port}", port - 1000) for port in (5200, 5110)]
time.sleep(2)
later(4, congest)
result = rig.finish(play(feed, lambda datagram: [send(datagram) for send in senders]), 3)
late = sum(delay > 1500 for delay in result.delays.values())
verdict(rig.exact(result) and not late, f"{late} frames were late; {result}; the edge logs gaps of {rig.gaps()}")
