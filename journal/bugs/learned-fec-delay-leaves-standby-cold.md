# learned-fec-delay-leaves-standby-cold

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** Both sources get the same RTP with 10x10 FEC from an encoder with a variable rate. A still before the match teaches both a delay of a second, which
they keep. In the match the standby is restarted, and learns almost none. It is then a second ahead of the leader, and cold for good.
So the leader's death costs every site over two seconds.
Right outcome: a standby with the same datagrams is hot, and the takeover costs 12 frames at most. With `control` the standby is not restarted.

**Cause,** by reading. `learn_delay` in `core/fec/decoder.cpp` never lets the delay shrink. Only an upgrade passes it on, and the two sources never agree on it. The leader's death then cost 98 pictures, against none.

`tests/cases/connectors/learned-fec-delay-leaves-standby-cold.py` shows it.
