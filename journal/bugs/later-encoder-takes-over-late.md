# A standby whose encoder was started later darkened every site for the difference

**Found** by an independent check, whose report follows. `tests/cases/sources/later-encoder-takes-over-late.py` showed it.

With two encoders, a standby that has led before darkens every site for as long as its encoder was started later, and the lost frames are not logged.

Promise: SOURCE-4 / docs/redundancy.md ("A standby with another encoder takes over: a gap until its next keyframe"); docs/promises.md `cut-over`, `gap log`; FRAME-5, B3.

How it shows: two encoders count their stamps from one value, as two ffmpegs do; the standby's starts 4 s later. Clean paths, default settings, one fault at a time. The first kill of the leader costs 6 frames.
After the lead has gone back, the next kill costs **306 frames (5.1 s), of which 8 are logged**. The standby logs that it leads after 0.3 s, and then sends nothing. By reading, any lag under 10 s does it.
other-encoder-taken-for-same.py covers only the first takeover.

Cause (by reading): `has_shared_encoder_` is never cleared, and is set by things that show no shared encoder. Here it is src/core/source/shadow.cpp:62-65: once the source follows again, `catch_up` finds its *own*
input among `past_`, where `add_own` put it while it led. handover.cpp:194 then sets `handover.published`, and `is_published` drops each picture until the standby's stamps pass the dead leader's,
as if its input lagged; `Publisher::find_usable_frame` gives those no numbers, so no gap is logged. The same flag steers source.cpp:66 and :186.

A second way in, at the *first* takeover (close-stamps-cost-a-keyframe.py): encoders that start within about a second open with equal tables-only frames, which count as twins (shadow.cpp:29, :52).

How often: every run (2 seeds; control 6 and 6 frames).

**Traced.** The fix of [third-takeover-across-lag-dark](third-takeover-across-lag-dark.md) had made the script pass, but left the cause. A leader that died within the difference of getting the lead back
still cost all of it: 5 s in virtual time.

**Fix.** The rule in [twin-tables-unseat-leader](twin-tables-unseat-leader.md). A source's own pictures prove nothing, and an input that was told apart stays so until bytes match again.
That third takeover had relied on the false proof. Its source now goes on following, as a fresh one does, until its input reaches the first picture of the feed's present encoder (`Shadow::is_undecided`).
So a leader with another encoder passes over nothing as published.

**Tests.** `Takeover.AnEncoderThatWasStartedLaterWaitsOnlyForAKeyframeThoughItHasLedBefore` and `ShadowTest.WhatThisSourceHasPublishedShowsNothingOfAnothersEncoder` fail without the fix.
The first passed without it at first, since the leader's earlier spell was under 10 s old and told the encoders apart.

**Cost.** A source that has never been able to compare, and whose stamps are up to 10 s behind, waits until they reach the feed's. If the other source is given this one's encoder on a much faster path, and dies
within the difference, it passes for another encoder, and edges skip what they have played.
