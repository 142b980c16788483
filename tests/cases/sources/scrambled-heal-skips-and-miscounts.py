#!/usr/bin/python3 -B
"""Two sources get one encoder's scrambled feed, whose datagrams are spread over each picture's time, the standby 0.3 s later. For 19 s the
standby, a relay and an edge are cut off from the rest, so both sources lead.

Right outcome: at the healing the first edge loses no picture, and logs no gap. Control: the feed is clear."""
import hashlib, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall, sh
from tests.rig.threads import later
from tests.rig.ts import DATAGRAM, frames, packets, payload, pid


def scrambled(p):
    body = payload(p)
    if pid(p) not in (0x100, 0x101) or not body or CONTROL:
        return p
    return p[:3] + bytes([p[3] | 0x80]) + p[4:188 - len(body)] + hashlib.shake_128(body).digest(len(body))


clear = frames(sh("ffmpeg -v error -f lavfi -i testsrc2=s=256x144:r=60000/1001 -f lavfi -i anoisesrc=r=48000:a=0.1:seed=7 -t 32 -threads 1 "
                  "-c:v mpeg2video -bf 2 -g 15 -b:v 900k -c:a mp2 -f mpegts -"))
feed = [(t, b"".join(map(scrambled, packets(data)))) for t, data in clear]
paced = [(t + at / len(data) * 1001 / 60000, data[at:at + DATAGRAM]) for t, data in feed for at in range(0, len(data), DATAGRAM)]
rig = Chain(input="rtp://127.0.0.1:5000", edits={"far": {'join = ["127.0.0.1:7001"]': 'listen = "127.0.0.1:7004"\njoin = ["127.0.0.1:7003"]'}})
rig.add_standby()
rig._admit("relay", "near-standby", 'listen = "127.0.0.1:7005"\njoin = ["127.0.0.1:7000", "127.0.0.1:7003"]\n[status]\nlisten = 7091\n')
rig.start("near-standby")
rig.add_edge("far", ["udp://127.0.0.1:6010"])
time.sleep(4)
later(8, lambda: firewall("udp sport 7000-7002 udp dport 7003-7005 drop", "udp dport 7000-7002 udp sport 7003-7005 drop"))
later(27, firewall)
later(0.3, lambda: play(paced, rtp(udp(5002))))
play(paced, rtp(udp()))
missing = [n for n in rig.finish(feed, 3).missing if n < len(feed) - 1]
logged = rig.gaps() - rig.gaps("damaged")
verdict(len(missing) <= logged <= rig.excused(), f"{len(missing)} pictures were not played, and {logged} were logged as gaps")
