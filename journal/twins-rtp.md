# The same RTP from any two edges

The numbering here was replaced by [numbers from the stream](numbers-from-the-stream.md).

At f25bca8 an RTP output drew its SSRC and first sequence number at random, stamped with its own clock, and when paced
cut a datagram before each PCR. No two legs could be merged. Since c5f6de8 all of it follows from the signed frame.

| field | chosen | why not the other |
| --- | --- | --- |
| sequence number | the source's signed count of datagrams | A multiple of the frame's number needs no signing, but leaves a hole after every frame, which receivers count as loss |
| SSRC | a constant | One for each epoch would restart receivers at every takeover |
| time stamp | the deadline | The DTS is the same for any source, but scrambled frames and those without video have none. It also strays from the sending time by hundreds of ms, and a jitter buffer goes by the stamp |
| paced cuts | even, with a datagram held until its PCR's time | Cutting before each PCR changes the count. UDP keeps it, since there it is exact |

Only the chosen ones were built. The count is of 1,316-byte datagrams. With another `pkt_size` an output counts its own,
so it still works as it did, but is no twin.

## The time stamp at a takeover
A standby keeps the leader's capture time for each frame that it has seen, and makes its own for the rest. If one edge
plays the leader's copy of such a frame and another the standby's, the stamps can differ. With a probe in the simulator, 40
random takeover worlds (`--plain-lines`, seeds 1 to 40) had one frame that two edges played from different epochs under
one number. Its sequence numbers agreed, and its deadlines were 5 µs apart, which is half a tick.

| way to close it | verdict |
| --- | --- |
| Stamp with the DTS | Exact in every case, but it gives up the sending time, which keeps decoders in step. Not built |
| Every edge prefers the newer epoch's copy | Undoes the saving at the [end of a split](end-of-a-split.md), and fails where that copy is lost. Not built |
| Round the deadline to a fixed grid | Two times still straddle a line now and then, and every stamp jitters by the grid. Not built |
| **Round to a grid that moves with the DTS, whose phase is signed 1.5 s ahead** | Three bytes a frame, and one pure function |

With a steady encoder, capture times lie on the grid's lines, so two sources must be 1.4 ms apart to round differently. In the tests, an
encoder 100 ppm slow is stamped within 0.32 ms of the deadline, and one that strays by 300 ms within 1.5 ms. Two leaders that cannot hear
each other give the same headers for 70 frames; stamped with the plain deadline, they differ at the first. After 1.5 to 3 s each uses a phase
that it measured itself. Frames with no DTS keep the plain deadline.

## A jump with nothing lost
A leader that met a source with an empty disk moved its numbers a second above both records, its own included, and its count of datagrams
far above. Edges that had lost nothing saw frame, RTP and HLS numbers jump. The floor now comes only from the record that is dropped (`eacd7c2`).

I guessed that a restarted source could not lead soon enough to miss no picture. The audit (`--seed 11 --chaos --input rtp`) showed one that led
0.7 s after starting with an empty disk, and the count jumped by 778 between consecutive pictures. A source that finds the last leader's newest
time stamp in its own input, with no loss since, now counts on from there. HLS still starts afresh in that case, since no bytes show that the
encoder is the same. Nor does such a source know the phase, so its time stamps can differ from the last leader's. Putting the phase in the beacon
mended that in the test, but with those three bytes the simulated `dropouts` test lost 3 frames at one edge. I did not find out why so small a
change does that, and left it out.

Over 390 simulated takeover worlds the first change altered no total. Three more bytes in each frame gave 319 worlds with every promise kept, against
326, and three batches moved both ways in frames missed. The simulator makes no RTP, so I take that for reshuffled losses.

The audit's chaos runs then showed four more jumps between consecutive pictures. Two are mended.

| run | what happened | outcome |
| --- | --- | --- |
| seed 61, +812 | The leader froze in a pause of the encoder's, and the standby could not count on from a frame in common | Mended. The count goes on whenever our input has the last leader's newest picture and no loss up to our first frame. Before, a pause, a new sender or any later loss ruled that out |
| seed 23 | The leader moved above the epoch of a restarted source that had no input | Mended. Such an epoch has set frame numbers aside but used no datagram, so only the numbers move |
| seed 43, -23 | A split ended, in which the winner's input had lost datagrams unseen | Not mended |
| seed 97, +1,073 | A split ended, whose winner had restarted inside it and missed a tenth of a second | Not mended |

For seed 61 I first built a rule that the count goes on if the first frame's stamp is the next picture's. Its test passed without it, and the audit's
stamps run on through a pause, so I dropped it. The test shows the same symptom once the standby's transport reports a new sender after the
pause. The record does not say that this happened, so that cause is inferred.

The last two cannot be made seamless. Neither leader knows the size of what it did not receive, so the two sides count one picture differently. After the
split, twins from the two sides must send the same datagrams, so one side jumps. Only the direction is open, and a step back is the worse, since a receiver
takes those datagrams for duplicates: about two frames in seed 43. None of these ways was built.

| way | why not |
| --- | --- |
| Each edge keeps its own offset | Its datagrams are never again its twin's |
| A leader leaves a generous hole at each loss | The step back is larger whenever the other leader wins |
| The winner moves its count above the loser's | It has signed a latency's worth of frames by the time it hears, and every edge then jumps |

## ffmpeg is a poor merger
GStreamer's jitter buffer gave exactly the union of the two legs, through a late join, a freeze, a takeover and a restart
(`twins_test.cpp`). I expected the same of ffmpeg 5.1, and it reported 408 corrupt packets in 583 pictures. It drops a
datagram that is older than its last, but takes a second copy of the last one itself. Aligned edges do that to it at the end
of every frame. With one leg 60 ms behind, it happens only when the leading leg stops or returns, and the test allows a
group of pictures for each of those.

No default cures that. A frame could end with an empty datagram, which is harmless twice, but paced legs interleave at every datagram,
and other receivers expect seven packets in each. One twin could trail by itself, but it would then be out of step. Neither was built.
