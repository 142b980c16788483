"""For cases that send ffmpeg's pictures themselves, after `start_nodes(rtp_in=True)`."""

import itertools
import socket
import subprocess
from collections.abc import Callable

from ..threads import in_background
from ..ts import DATAGRAM, pictures, rtp_header
from .ports import DECODER_PORT, INPUT_PORT
from .tournament import Tournament


def encode_pictures(
    seconds: float,
    video: str = "testsrc2=s=320x180:r=60",
    sound: str = "anoisesrc=r=48000:seed=1",
    options: str = "-g 60 -b:v 600k -c:a mp2",
) -> list[bytes]:
    command = f"ffmpeg -v error -f lavfi -i {video} -f lavfi -i {sound} -t {seconds} -threads 1"
    command += f" -c:v libx264 -preset ultrafast {options} -omit_video_pes_length 0 -f mpegts -"
    return pictures(subprocess.check_output(command.split()))


def rtp_to(rig: Tournament, source: str, ssrc: int = 7) -> Callable[..., None]:
    """Returns a function that sends a picture. A lost one still uses up its sequence numbers."""
    sender, numbers = rig.open_socket(source, socket.SOCK_DGRAM), itertools.count(100)

    def send(picture: bytes, is_lost: bool = False) -> None:
        for at in range(0, len(picture), DATAGRAM):
            header = rtp_header(next(numbers), ssrc)
            if not is_lost:
                sender.sendto(header + picture[at : at + DATAGRAM], ("127.0.0.1", INPUT_PORT))

    return send


def decoder(rig: Tournament, edge: str, port: int = DECODER_PORT) -> bytearray:
    """The bytes that the edge hands on, which grow as it plays."""
    listener, data = rig.listen(edge, port), bytearray()

    def receive() -> None:
        while True:
            data.extend(listener.recv(2048))

    in_background(receive)
    return data
