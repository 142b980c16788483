#!/usr/bin/env python3
"""Both sources get the same RTP with 10x10 FEC from an encoder with a variable rate. A still before the match teaches both a delay of a second, which
they keep. In the match the standby is restarted, and learns almost none. It is then a second ahead of the leader, and cold for good.
So the leader's death costs every site over two seconds.
Right outcome: a standby with the same datagrams is hot, and the takeover costs 12 frames at most. With `control` the standby is not restarted."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.fec_encoder import FecEncoder
from tests.rig.loopback.named_pictures import Stream
from tests.rig.loopback.small_set import Set
from tests.rig.threads import in_background

stream, feed = Stream(1), []
for number in range(1800):
    stream.size = 600 if number < 500 else 20000
    feed.append((number / 50, stream.next_frame()))
nodes = Set({"a": ["rtp://127.0.0.1:5000?fec=1"], "b": ["rtp://127.0.0.1:5010?fec=1"]})
encoder = FecEncoder(5000, 10, 10)
pairs = [(udp(5000 + step), udp(5010 + step)) for step in (0, 2, 4)]
encoder.media, encoder.to_columns, encoder.to_rows = (lambda data, both=both: [send(data) for send in both] for both in pairs)
in_background(play, feed, encoder)
time.sleep(13)
if not CONTROL:
    desk.stop("b")
    desk.start("b")
time.sleep(12)
status = desk.run_in_one_line("status", "a.toml")[1]
desk.kill("a")
time.sleep(8)
numbers = [picture.number for picture in nodes.shown() if picture.number > 900]
given(numbers and numbers[-1] > 1400, "the standby did not take over")
lost = numbers[-1] - numbers[0] + 1 - len(numbers)
verdict(lost <= 12, f"12 s after its start the standby was {'hot' if 'a hot standby' in status else 'cold'}, and the leader's death cost {lost} pictures")
