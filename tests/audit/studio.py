"""The encoders: each sends its stream, and records each frame as it leaves."""

import itertools
import random
import subprocess
import time
from collections.abc import Iterator

from .frames import FRAME_START, FrameCutter, packets_of, video_of
from .generated import FPS, GeneratedStream
from .input_link import InputLink, datagrams_of
from .plan import MAIN, SECOND_MBPS, SOURCES, Plan
from .record import Recorder, now_us, of_feed, sleep_until
from .stamped import receive, stamped_socket

SENT = ["sent", "sent by the second encoder"]
Bursts = Iterator[list[bytes]]  # What each encoder sends at one moment.


def _is_in_force(plan: Plan, do: str, at_s: float) -> bool:
    return any(fault.do == do and fault.is_in_force(at_s) for fault in plan.faults)


def generated_numbers(plan: Plan) -> list[int]:
    """Each frame is sent at its number / FPS, or later."""
    stops = [fault for fault in plan.faults if fault.do == "stop_encoder"]
    numbers = range(int(plan.seconds * FPS))
    return [n for n in numbers if not any(stop.is_in_force(n / FPS) for stop in stops)]


def generated_streams(plan: Plan) -> list[GeneratedStream]:
    if plan.feed != MAIN:
        return [GeneratedStream(-1 - plan.seed, SECOND_MBPS, 0)]
    return [GeneratedStream(plan.seed, plan.mbps, i) for i in range(1 + plan.two_encoders)]


def _generated_bursts(plan: Plan, start_s: float) -> Bursts:
    streams = generated_streams(plan)
    draw = random.Random(plan.seed)
    for number in generated_numbers(plan):
        frames = [stream.frame(number) for stream in streams]
        sleep_until(start_s + number / FPS)
        if _is_in_force(plan, "stutter", time.time() - start_s):
            time.sleep(0.002 * 300 ** draw.random())
        # Unlike a stutter, this never falls so far behind that frames may be lost.
        if _is_in_force(plan, "falter", number / FPS) and draw.random() < 0.3:
            sleep_until(start_s + number / FPS + draw.uniform(0, 0.25))
        yield frames


def _ffmpeg_bursts(plan: Plan, start_s: float) -> Bursts:
    sock = stamped_socket("127.0.0.1", 0)
    sock.settimeout(10)
    rate = f"{plan.mbps * 0.93}M"
    command = (
        f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=size=1280x720:rate={FPS} -re -f lavfi "
        f"-i sine -c:v libx264 -preset superfast -threads 3 -g 60 -b:v {rate} -maxrate {rate} "
        f"-bufsize 4M -c:a aac -f mpegts udp://127.0.0.1:{sock.getsockname()[1]}?pkt_size=1316"
    )
    with subprocess.Popen(command.split()) as ffmpeg:
        try:
            while time.time() < start_s + plan.seconds:
                yield [receive(sock)[0]]
        finally:
            ffmpeg.kill()


def run_studio(plan: Plan, recorder: Recorder, start_s: float) -> None:
    """Sends the plan's one feed. Audio that is lost on every input counts as never sent."""
    links = [InputLink(plan, source, recorder, start_s) for source in SOURCES]
    cutters = [FrameCutter(recorder, of_feed(kind, plan.feed), ignore_tables=True) for kind in SENT]
    recorder.add("start", at_us=int(start_s * 1e6))
    all_bursts = (_ffmpeg_bursts if plan.video else _generated_bursts)(plan, start_s)
    for count, bursts in enumerate(all_bursts):
        loses_audio = count % 7 == 0 and _is_in_force(plan, "lose_audio", time.time() - start_s)
        bursts = [video_of(burst) for burst in bursts] if loses_audio else bursts
        queues = [datagrams_of(burst) for burst in (bursts[0], bursts[-1])]
        sent_us, first_left_us = now_us(), 0
        for datagrams in itertools.zip_longest(*queues):
            for link, datagram in zip(links, datagrams):
                if datagram:
                    link.send(datagram, sent_us / 1e6 - start_s)
                    if any(packet.startswith(FRAME_START) for packet in packets_of(datagram)):
                        link.mark(plan.feed, sent_us)
            first_left_us = first_left_us or now_us()
        for link in links if loses_audio else []:
            link.lose_one()
        if first_left_us - sent_us > 1000:
            recorder.add(of_feed("held_up", plan.feed), first_left_us - sent_us, at_us=sent_us)
        for cutter, burst in zip(cutters, bursts):
            cutter.take(burst, sent_us)
    for cutter in cutters:
        cutter.end_frame()
