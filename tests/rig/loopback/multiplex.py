"""A multiplex as a host broadcaster sends it, and ffprobe's view of one.

Program 1 has H.264 with CEA-608 captions, three languages, and SCTE-35 cues. Program 2 has pictures
and English. Each language is a tone of its own.
"""

import json
import re
import struct
from pathlib import Path

from ..ts import PMT_PID, packets, payload, pid, recount, table_packet
from .sandbox import sh

FPS, CUE_PID, CAPTION = 25, 0x1F4, "GOAL"
TONES = {"eng": 400, "fra": 1000, "spa": 2000}
# The PIDs that ffmpeg gives them.
SOUND_PIDS = {"eng": 0x101, "fra": 0x102, "spa": 0x103}
# In seconds: from one cue to the next, from a cue to its break, and a break's length.
CUE_EVERY, CUE_AHEAD, BREAK = 4, 2, 1.5


def _with_captions(video: bytes) -> bytes:
    """A pop-on caption, which takes half a second to send. It comes each second, and is taken down after 0.4 s."""
    sent = [b"\x14\x20", b"\x14\x70", CAPTION[:2].encode(), CAPTION[2:].encode(), b"\x14\x2f"]
    pairs = [sent[index // 3] if index % 3 == 0 and index < 3 * len(sent) else b"\0\0" for index in range(FPS)]
    pairs[22] = b"\x14\x2c"
    count = 0

    def captioned(picture: re.Match[bytes]) -> bytes:
        nonlocal count
        pair = bytes(byte | (0 if byte.bit_count() % 2 else 0x80) for byte in pairs[count % FPS])
        count += 1
        message = b"\xb5\x00\x31GA94\x03\x41\xff\xfc" + pair + b"\xff"
        return b"\0\0\1\6\4" + bytes([len(message)]) + message + b"\x80" + picture[0]

    return re.sub(rb"\x00\x00\x01[\x65\x41]", captioned, video)


def cue(event: int, pts: int) -> bytes:
    """A splice_insert out of the network, without its CRC."""
    times = b"".join((0xFE << 32 | ticks).to_bytes(5, "big") for ticks in (pts, int(BREAK * 90000)))
    command = struct.pack(">IBB", event, 0x7F, 0xEF) + times + b"\0\1\0\0"
    body = bytes(7) + b"\xff\xf0" + bytes([len(command), 5]) + command + b"\0\0"
    return b"\xfc\x30" + bytes([len(body) + 4]) + body


def _with_cues(stream: bytes) -> bytes:
    out, pictures = [], 0
    for packet in packets(stream):
        if pid(packet) == PMT_PID:
            section = payload(packet)[1:]
            streams = section[12 : section[2] - 1] + struct.pack(">BHH", 0x86, 0xE000 | CUE_PID, 0xF000)
            section = section[:11] + b"\6\5\4CUEI" + streams
            packet = table_packet(PMT_PID, 0, section[:2] + bytes([len(section) + 1]) + section[3:])
        out.append(packet)
        if pid(packet) == 0x100 and packet[1] & 0x40:
            event, rest = divmod(pictures, CUE_EVERY * FPS)
            # ffmpeg's first picture is shown at about 1.4 s.
            if rest == FPS // 2:
                out.append(table_packet(CUE_PID, 0, cue(event + 1, int((1.4 + event * CUE_EVERY + CUE_AHEAD) * 90000))))
            pictures += 1
    return recount(out)


def multiplex(seconds: float) -> bytes:
    pictures = f"-f lavfi -i testsrc2=s=320x180:r={FPS} -t {seconds} -threads 1"
    codec = f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 300k"
    Path("captioned.h264").write_bytes(_with_captions(sh(f"ffmpeg -v error {pictures} {codec} -f h264 -")))
    tones = " ".join(f"-f lavfi -i sine={hertz}:r=48000" for hertz in TONES.values())
    languages = " ".join(f"-metadata:s:a:{index} language={name}" for index, name in enumerate([*TONES, "eng"]))
    return _with_cues(
        sh(
            f"ffmpeg -v error -fflags +genpts -r {FPS} -i captioned.h264 {tones} -t {seconds} -map 0 -map 1 -map 2 -map 3 -map 0 -map 1"
            f" -c:v copy -bsf:v setts=pts=DTS -c:a aac -b:a 32k {languages}"
            " -program st=0:st=1:st=2:st=3 -program st=4:st=5 -omit_video_pes_length 0 -f mpegts -"
        )
    )


def probed(stream: bytes) -> dict[int, list[str]]:
    """Each program's streams, by their languages or else their codecs."""
    Path("probed.ts").write_bytes(stream)
    programs = json.loads(sh("ffprobe -v quiet -show_programs -of json probed.ts"))["programs"]
    return {
        program["program_num"]: [one.get("tags", {}).get("language", one.get("codec_name", "")) for one in program["streams"]]
        for program in programs
    }
