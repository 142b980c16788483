# A second encoder with 10 s between keyframes cut in without one

- **Found by** an independent check of the core, as a lead.
- **Cause.** Sources and edges gave up waiting after 5 s, for the sake of scrambled streams that never show a keyframe. ffmpeg's default group is 250 pictures.
- **Fix.** A frame says whether its input has run for 30 s without a keyframe. Only then does it cut in without one, and at once.
- **Tests.** `Takeover.AnotherEncoderWithTenSecondsBetweenKeyframesWaitsForOne` and `OneThatNeverShowsAKeyframeWaitsForNone`.
- **Cost.** A bit in each seal. A scrambled standby in its first 30 s waits for the rest of those, where it waited 5 s.
