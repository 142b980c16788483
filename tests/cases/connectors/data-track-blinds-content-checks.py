#!/usr/bin/env python3
"""A contribution feed has a stereo track, and a second SMPTE 302M track that carries SMPTE 337 data bursts, as Dolby E does. Its picture is black and its
stereo track silent. One ffmpeg decodes the whole sample, and fails because of the data track, so nothing at all is judged and there is no thumbnail.
Right outcome: the black picture and the silent track raise their alarms; only a track that cannot be judged is left out.
With the argument `control`, the second track is plain noise."""
import os, struct
from pathlib import Path

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

SECONDS, SAMPLES = 25, 1920


def check(control):
    # A guard band, and then the burst's two words of synchronization, its type and its length.
    opening = b"" if control else bytes(4 * 32) + struct.pack("<4H", 0xF872, 0x4E1F, 28, 58000)
    Path("second.raw").write_bytes(b"".join(opening + os.urandom(4 * SAMPLES - len(opening)) for _ in range(25 * SECONDS)))
    feed = frames(sh(
        "ffmpeg -v error -f lavfi -i color=black:s=320x180:r=25 -f lavfi -i anullsrc=r=48000:cl=stereo -f s16le -ar 48000 -ac 2 -i second.raw "
        f"-t {SECONDS} -map 0 -map 1 -map 2 -c:v libx264 -preset ultrafast -g 25 -c:a:0 mp2 -filter:a:1 asetnsamples={SAMPLES} -c:a:1 s302m -strict -2 "
        "-omit_video_pes_length 0 -f mpegts -"))
    chain = Chain()
    result = chain.finish(play(feed, udp()))
    if len(result.missing) > 100:
        raise CannotJudge(result)
    alarms = [line["message"] for line in chain.log("source", "content_trouble")]
    unchecked = [(line["level"], line["message"]) for line in chain.log("source", "content_unchecked")]
    return any("black" in alarm for alarm in alarms) and any("257" in alarm for alarm in alarms), (
        f"after {SECONDS} s of black and silence the alarms are {alarms}; content_unchecked says {unchecked}")


main(check)
