# A restarted standby takes its later encoder for a lagging input

**Found** by an independent check, whose report follows. `tests/cases/sources/later-encoder-passes-for-lagging-input.py` shows it.

With two encoders started under 10 s apart, a standby that has just restarted keeps every site dark for the difference after the leader's death: 9.8 s where 0.8 s is due.

**Promise.** docs/redundancy.md: with another encoder, "a gap until its next keyframe". `cut-over`, and NET-2: frames are owed from 2 s after one source is back.

**How it shows.** Two encoders count stamps from one value, as two ffmpegs do, and the standby's was started 8 s later. The leader dies while the standby is restarting, or both lose power and the standby comes back first.
The standby is up 0.1 s later with a sound input, and both edges are dark for 9.8 s. With stamps 100 s apart, or without the restart, they are dark for 0.8 s.

**Cause** (by reading). With no bytes to compare, `start_after_gap` (src/core/source/handover.cpp) takes lower stamps for a lagging input of the same encoder (`is_behind_by_stamps`, up to `kMostInputLag`), and waits until they reach the feed's.
journal/bugs/later-encoder-takes-over-late.md names this under "Cost", but the manual and the known issues do not. A source could keep in its state folder that its encoder was told apart from the feed's.

**How often.** Every run. The last release has it too (9.8 s).

**Open.** No fix was tried. With no bytes to compare, the two cases look alike until the stamps reach the feed's, and to start sooner would repeat pictures if the encoder is the same.
A note in the state folder would repeat them too if the input was changed during the restart, so it would have to name both encoders by something that outlasts a restart.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). The beacon lists a picture from each second, which tells the encoders apart.
