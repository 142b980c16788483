# A second encoder cost 11 s of black by default

**Found by.** A run of every mended script on 0.5.0, and a review of tests whose workload had changed.

**How it showed.** Five scripts were dark for 7 to 12 s, where 0.4.0 was dark for under one. Ten other scripts, the audit and the random worlds stated `encoder_delay`, and so hid it.

**Cause.** A standby whose delay was not stated waited 10 s, lest its encoder be that much slower and show moments again.

**Fix.** An unstated delay is 0. The wait stays only where the very same pictures could air twice. The scripts, the audit and the worlds state no delay again.
The cost: an encoder that is slower than its `encoder_delay` says shows the difference again.

**Test.** `AnEncoderOfUnstatedDelayCutsInAtTheFirstKeyframeAfterTheLease`, and the scripts `early-takeover-by-other-encoder-dark`, `deaf-leader-two-encoders`, `later-encoder-takes-over-late` and `upgrade-holds-standby-back`.

**Sound alone** waited even with a stated delay, since two muxers cut the same sound into other frames, and no frame then matches. Snatches of the sound that its content picks now tell the two apart, once the standby has heard 11 s of the feed.
A first try only shortened the wait for repeats. The standby then still waited for as long as its stamps seemed to lag, up to 9 s. The tests are `SoundMatch`, `OtherSound` and `lumpy-feed-no-takeover`.

`found/slower-backup-encoder-repeats`, whose backup is 3 s slower and does not say so, now repeats 35 frames. That is the cost above, so it is no longer run as a test.
