# After a restarted source has taken the lead back from a lagging one, a stall of 0.8 s darkens every edge for 13 s

**Found** by an independent check, whose report follows. `tests/cases/sources/third-takeover-across-lag-dark.py` showed it.

**Promise.** docs/redundancy.md: "with an input up to 10 s behind: they pause for the difference". NEW-38 (at most 12 frames). FRAME-5.

**How it shows.** One encoder; L's input is 5.5 s behind A's. A leads, is killed and restarts; L leads; A takes over 3.8 s after its start (fresh-standby-ahead-skips-unlogged: 165 pictures, unlogged). Five seconds later A stalls for 0.8 s.
L takes the lead, but numbers only 8 frames in 6 s and none plays. A takes it back, and takes 6 s more to reach a picture that plays. **Dark for 12.6 to 12.9 s, about 220 pictures lost, about 29 logged**, with both sources healthy and both inputs whole.

**Cause.** Only partly traced. The fresh A names itself another encoder, so from then on the two treat one stream as two: each handover has `needs_keyframe`, and also `published` with a 10 s `longest_lag` (source.cpp `take_lead`, handover.cpp `start_after_gap`).
L passes over what A published for the whole lag, then waits for a keyframe; A allows it only `kUsualWaitForKeyframe` + 1 s (leader_watch.cpp) and unseats it. Why A's own frames then take 6 s is not traced; a capture offset taken from L's landmarks is the suspect.

**How often.** 4 of 4 on a8cb01d, and twice in random runs (134f208 and a8cb01d). `control` (no last stall) passes.

**Traced further,** by reading. L made landmarks of the pictures that it passed over, with its own times, and A would take its offset from those. In virtual time L also went *back* by 194 pictures: a match with its own
frames, from before A cut in, still stood as a lag of 0.

**Fix.** The rule in [lagging-takeover-rtp-jumps](lagging-takeover-rtp-jumps.md). L waits by the stamps, finds A's pictures in its input meanwhile, and goes on with the next one under A's name for the encoder.
A match from before a cut-over no longer measures the lag. An input that has had other bytes at the feed's own stamps is not waited for.

**Test.** `InputsApart.AfterThatTheLaggingOneTakesOverWithAPauseForTheLagAtMost`. It failed with the first half of the fix alone. The script pauses for 5.5 s, the lag.

**Cost.** If a second encoder's stamps are up to 10 s behind, and the feed was cut over from it less than that ago, its source waits for the difference before it takes the lead back.

**Then** the test failed at a lag of 8 s: A unseated the waiting L after 6 s, and 325 pictures were logged as a gap and then played. A leader whose beacon says that it is behind now gets the 10 s that inputs may be apart.
