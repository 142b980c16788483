"""What the cases of a site's channel share: feeds whose frames can be told apart, a plan, and what a decoder was shown."""

from collections.abc import Iterable
from pathlib import Path

from ...ts import PACKET, Frames, frames, packets
from ..clips import clip
from ..decoders import Sink, datagrams
from ..desk import date
from ..encoders import encode
from ..sandbox import sh

# A picture's feed, and its number there.
Picture = tuple[str, int]
GROUPS = {"a": 30, "b": 36, "studio": 33}
SERVERS = """[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
"""
TWINS = "[edges]\n" + "".join(
    f'oslo-{n + 1} = {{ site = "oslo", listen = "127.0.0.1:{7010 + n}", status.listen = {7083 + n}, '
    f'channel.outputs = "rtp://127.0.0.1:{6000 + 2 * n}?late=1s", viewers = {{ listen = "127.0.0.1:{8080 + n}", open = true }} }}\n'
    for n in range(2)
)


class Feeds:
    """Thirty pictures a second each. They come to the ports from 5000 on."""

    def __init__(self, seconds: float, *names: str, groups: dict[str, int] = GROUPS, kbps: int = 500) -> None:
        self.names, self.groups = names, groups
        self.clips: dict[str, Frames] = {}
        self.sent: dict[str, Frames] = {}
        noise = ",noise=alls=30:allf=t" if kbps > 500 else ""
        for n, name in enumerate(names):
            video = f"-vf hue=h={100 * n}{noise} -c:v libx264 -preset ultrafast -g {groups[name]} -b:v {kbps}k"
            Path("short.ts").write_bytes(clip(groups[name] * 3 / 30, video, audio="-an"))
            mux = f"-omit_video_pes_length 0 -output_ts_offset {1000 * n} -f mpegts"
            self.clips[name] = frames(sh(f"ffmpeg -v error -stream_loop -1 -i short.ts -t {seconds} -c copy {mux} -"))
        self.heads = {
            frame[:PACKET]: (name, n) for name in names for n, (_, frame) in enumerate(self.clips[name]) if n
        }

    def plan(self, rest: str, servers: str = SERVERS, **keys: str) -> str:
        tables = (
            f'[feeds.{name}]\nsources = ["source"]\ninput = "udp://127.0.0.1:{5000 + n}"\n{keys.get(name, "")}\n'
            for n, name in enumerate(self.names)
        )
        return 'name = "cup"\n' + "".join(tables) + servers + rest

    def play(self, apart: float = 0) -> None:
        """Each feed's pictures come so many seconds after those of the one before."""
        for n, name in enumerate(self.names):
            self.sent[name] = encode([(at + n * apart, frame) for at, frame in self.clips[name]], 5000 + n)

    def between(self, name: str, begins: float, ends: float) -> set[Picture]:
        return {(name, n) for n, (at, _) in enumerate(list(self.sent[name])) if begins <= at < ends}

    def within(self, data: bytes) -> list[Picture]:
        """Each picture that begins in a transport stream."""
        return [self.heads[packet] for packet in packets(bytes(data)) if packet in self.heads]

    def shown(self, sink: Sink) -> list[Picture]:
        return [picture for each in datagrams(sink) for picture in self.within(each[len(each) % PACKET :])]

    def told(self, pictures: Iterable[Picture], zero: float) -> str:
        """Each unbroken run, with the times at which the encoder sent its ends."""
        runs: list[tuple[str, int, int]] = []
        for name, n in pictures:
            follows = runs and runs[-1][0] == name and runs[-1][2] == n - 1
            runs.append((name, runs.pop()[1] if follows else n, n))

        def words(name: str, first: int, last: int) -> str:
            begins, ends = (self.sent[name][n][0] - zero for n in (first, last))
            return f"{name} {begins:.2f} to {ends:.2f} s{' (no keyframe)' if first % self.groups[name] else ''}"

        return ", ".join(words(*run) for run in runs[:12]) or "nothing"


def match(name: str, feed: str, begins: float, ends: float | None = None) -> str:
    return f'[matches.{name}]\nfeeds = "{feed}"\nfrom = {date(begins)}\n' + (f"until = {date(ends)}\n" if ends else "")
