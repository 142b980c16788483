# At a low latency, a small step in the encoder's delay cost a quarter of a second of frames

**Found** by an independent check, whose report follows. `tests/cases/inputs/encoder-delay-step-costs-frames.py` showed it.

New with the change (7f58b85): at low latency, a 10 ms step in a steady encoder's delay costs every site about a quarter of a second of frames. No clock jumps and no packet is lost.

Promise: B4, NET-1 / docs/limits.md (99.9% given `lowest_latency_ms`); README's table (380 ms round trip at a latency of 400 ms). docs/clocks.md says only that "frames wait for one round trip".

How it shows: one source, relays 375 ms (round trip) away, latency 400 ms, clean paths. The encoder's stream begins to arrive 10 ms later. **16 frames in a row are missed** (18 with 15 ms), logged as
"not received in time", which blames the network. Before the change none is missed. At 600 ms with a standby 1 was missed; at 1.2 s none.

Cause (by reading): clock_check.cpp `advance`: a stray over `kSteady` (6 ms) opens a doubt, and `Source::advance` then sends nothing until a relay or edge answers, whatever the latency.
Any latency under 1.5 round trips of the source's nearest peer loses frames, and `lowest_latency_ms` does not allow for that. A 10 ms doubt is paid with certain loss.

How often: every run.

**Fix.** If the only sign is a stray of up to 0.1 s, frames wait no longer than the latency leaves beyond 400 ms, the way to the farthest edges. The peers are asked all the same, and their
refutation, a freeze or a leap still holds frames back for as long as it takes.

**Test.** `CheckedClock.AShortStrayAloneHoldsFramesForNoLongerThanTheyCanWait`. It needs the new `Reading::slack`, so it was not run without the fix. The script was, by its finder.

**Cost.** Where the round trip to the nearest peer is longer than that wait, a true jump of under 0.1 s puts frames off until the answer comes, at all sites alike.
