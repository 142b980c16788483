# `tournament` on real processes has a late frame at 44.2 s (open)

**Found** in three real runs on one machine of 32 cores: 9, 1 and 11 edges were late with frame 3181.

**Cause.** That frame is the seed's largest keyframe, 1,204 packets, where the next largest has 1,004. Each edge sends it as 172 datagrams, one by one since
[outputs no longer segment by default](driver-loses-offload.md), and on loopback the sender also does the receiver's work. Sixty do so in the same instant.
Other late keyframes began within 4 ms of their deadlines and took 5 to 7 ms to write.

**Wrong guess.** That the lab's own fault or report fell at that time.

**Not tried.** The edge allows a fixed time for each byte. It could measure its writes and skip such a frame, which would be a miss instead. Giving the lab's outputs `offload=1` would only make the test easier.
The only test is the run itself.
