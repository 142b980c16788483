# Another encoder was taken for the leader's

- **Found by** an independent check of the fix for [a lagging standby](standby-behind-repeats.md), which caused it. At a takeover edges froze for 3 s,
  went on between the other encoder's keyframes, and logged no gap.
- **Cause.** One equal first packet passed for proof of one encoder on a slow path. That of a keyframe may hold only headers, which two encoders with the
  same settings have in common.
- **Fix.** Only a whole equal frame is proof, as it is for a twin. The first packet still tells which pictures to pass over once the encoder is known.
- **Test.** `Handover.OnlyAWholeFrameShowsThatALateInputHasTheLeadersEncoder`.
- **Cost.** A source hashes each frame once more, and a follower twice. This was not measured.
- **Left.** Two encoders that make a whole frame alike, stamp included, still pass for one.
