# A second encoder with the same time stamps cut in without a keyframe

**Found** by an independent check, whose report follows. `tests/cases/sources/locked-encoder-cuts-in-without-keyframe.py` shows it.

With two encoders whose time stamps agree, a standby that has just restarted takes over in the middle of a group, so every decoder applies the second encoder's pictures to the first one's references.

**Promise.** `cut-over` in docs/promises.md: "Another encoder starts at its next keyframe". docs/redundancy.md: "A gap until its next keyframe" (SOURCE-4).

**How it shows.** Each source has its own encoder. Their stamps and keyframes are aligned, as in a redundant pair locked to one time code, and their bytes differ. The leader dies while the standby
is restarting (or both lose power and the standby comes back first). UDP and RTP outputs at every edge go from the first encoder to the second at picture 21 of a group of 60.
Without the standby's restart, or with stamps 1 s apart, the change is at a keyframe. In load runs it happened only at a set's first change of encoder, on raw UDP and RTP inputs, with inputs 3 and 60 ms apart.

**Cause** (by reading). A fresh standby has no bytes to compare. `Source::take_lead` (src/core/source/source.cpp) then asks for a keyframe only if the last frame's encoder is not `kFirst` or `has_other_stamps`.
So equal stamps pass for proof of one encoder. Without proof (a twin, or the beacon's landmark), it should wait for a keyframe.

**How often.** Every run (2 of 2, and the first such fault in both load runs). The last release has it too.

**Fix.** The cause was as reported. A source that goes on after a gap from another source's epoch now waits for a keyframe, unless it has had that source's bytes: a twin, or the beacon's landmark (`has_shown_same_bytes`).
A source that goes on from its own epoch is judged as before.

**Test.** `Takeover.AStandbyThatHasComparedNothingWaitsForAKeyframeThoughTheStampsAgree` fails without the fix. The script passes.

**Cost.** A standby with the *same* encoder that restarts just as the leader dies now also waits for a keyframe, so it costs up to one group more. So does a source that replaces the only one.
Simulated on `takeover.toml`, with groups of 60, 12 seeds each: a double fault that cost 7 frames now costs 49 or 25, by its place in the group, and recovery takes 1.9 or 1.5 s where it took 1.2. With longer groups it can pass 2 s.
