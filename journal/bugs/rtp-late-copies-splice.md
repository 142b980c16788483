# An RTP datagram that came over a second late was spliced into the live picture

**Found** by an independent check of the clients. 1% of the datagrams came once more, 2 s late. Each copy cost a frame, and one in 40 gave a wrong frame with no gap.

**Cause.** The input remembered a second of numbers, and took any older one for a new count at once. The framer then saw a loss of one datagram at most.

**Fix.** It remembers ten seconds, by time stamp and payload, and drops a copy even after a pause. A number from before that is a rival, as another source is, and opens
a count only once the present one has been silent for 100 ms. One that is known to differ, or that leaps ahead, still does so at once.

**Weighed and left.** The wait for silence alone is less code, but a copy would pass in any pause of the encoder, and between the pictures of a slow feed.

**Test.** `Rtp.ASlowPathBesideAFastOneChangesNothingEvenWhenTheFastOneDies`. The test of a count that goes back demanded that it be followed at once, which is the bug. It
now allows the 100 ms, and wants the same bytes.

**Cost.** A gateway that renumbers far backwards holds the input up for 100 ms, which the latency absorbs unless it is very short. Up to 1.5 MB for each input.
A sender that repeats its own numbers, stamps and bytes within ten seconds is taken for a copy.
