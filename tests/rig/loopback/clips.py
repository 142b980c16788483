"""Makes streams with ffmpeg."""

import itertools
import os
from pathlib import Path

from ..ts import Frames, frames, packets, pid
from .sandbox import sh


def clip(
    seconds: float,
    video: str = "-c:v libx264 -preset ultrafast -g 30 -b:v 600k",
    mux: str = "",
    rate: float = 30,
    audio: str = "-c:a aac -b:a 64k",
) -> bytes:
    inputs = f"-f lavfi -i testsrc2=s=320x180:r={rate} -f lavfi -i sine=r=48000"
    return sh(f"ffmpeg -v error {inputs} -t {seconds} -threads 1 {video} {audio} {mux} -f mpegts -")


def looped(seconds: float, fps: int, kbps: int) -> Frames:
    """Noisy pictures at a steady rate. Repeating a short clip with new stamps spares the host."""
    video = f"-vf noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g {fps}"
    video += f" -b:v {kbps}k -maxrate {kbps}k -bufsize {kbps // 2}k"
    Path("short.ts").write_bytes(clip(4, video, rate=fps, audio="-an"))
    repeat = f"-stream_loop -1 -i short.ts -t {seconds} -c copy"
    return frames(sh(f"ffmpeg -v error {repeat} -omit_video_pes_length 0 -f mpegts -"))


def constant_rate(seconds: float) -> Frames:
    """A feed as hardware decoders want it: 50 pictures a second, in 2 Mbps with padding."""
    video = "-c:v libx264 -preset ultrafast -g 50 -b:v 1M -maxrate 1M -bufsize 500k"
    return frames(clip(seconds, video, "-omit_video_pes_length 0 -muxrate 2M", rate=50))


def muxed_twice(seconds: float, other_options: str) -> tuple[Frames, Frames]:
    """One encoder's pictures and sound from two muxers, of which the second has these options."""
    inputs = "-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000"
    codecs = "-c:v libx264 -preset ultrafast -g 60 -b:v 500k -c:a aac"
    sh(f"ffmpeg -v error {inputs} -t {seconds} -threads 1 {codecs} clip.mp4")
    mux = "ffmpeg -v error -i clip.mp4 -c copy -omit_video_pes_length 0 {} -f mpegts -"
    return frames(sh(mux.format(""))), frames(sh(mux.format(other_options)))


def filled(data: bytes) -> bytes:
    """Padding becomes data on a PID of its own, so that it must travel and no two frames are alike."""
    counter = itertools.cycle(range(0x10, 0x20))
    return b"".join(
        bytes([0x47, 0x5F, 0, next(counter), 0, 255]) + os.urandom(182)
        if pid(packet) == 0x1FFF
        else packet
        for packet in packets(data)
    )
