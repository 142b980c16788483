# Two sources on raw UDP do not repair all of each other's losses

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** Both sources got one stream at a constant 1.2 Mbps as raw UDP, and took turns to lose 3% of it. The recording lacked two pictures and 116 packets in 30 s, in 4 of 4 runs.
By RTP it lacked nothing.

**Cause,** by reading only. A lost datagram shows only in a later counter. `Splicer::handle_bytes` holds datagrams without video until the video's counter vouches for them, but only once the input
has shown a loss, and for at most 50 ms. A lost datagram of sound or tables is not held for at all. So the output passes the hole's place before a loan is asked for.

**Open.** No fix was tried. The skipped pictures are logged.

**Test.** `sources/raw-leaders-loss-not-mended.py`, an expected failure.
