# The same RTP from any two edges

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
one number. Its sequence numbers agreed, and its deadlines were 5 µs apart, which is half a tick. Closing that would need
a second signed clock, so it is left.

## ffmpeg is a poor merger
GStreamer's jitter buffer gave exactly the union of the two legs, through a late join, a freeze, a takeover and a restart
(`twins_test.cpp`). I expected the same of ffmpeg 5.1, and it reported 408 corrupt packets in 583 pictures. It drops a
datagram that is older than its last, but takes a second copy of the last one itself. Aligned edges do that to it at the end
of every frame. With one leg 60 ms behind, it happens only when the leading leg stops or returns, and the test allows a
group of pictures for each of those.
