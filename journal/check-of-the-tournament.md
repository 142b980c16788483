# An independent check of the whole tournament

## The problem

The audit had two feeds, no takers and no languages, and nobody but their author had tried HLS cues or renditions. This check wrote none of the product.
It added [`tests/audit/tournament`](../tests/audit/README.md#a-tournament), and ran both audits on six cores of a busy machine.

## Finds

| find | how bad | state |
| --- | --- | --- |
| If languages swap PIDs inside a segment, its renditions have the other language to its end, since `sound_alone` filters a whole segment by one PID | up to a segment | A rendition is now silent from a PMT that gives its PID away. Open, by reading, for the first track, which is in the feed's own segments, and for a PMT that HLS replaces by the opening's |
| In the first 2 s of a split, the sides dated one segment 1 ms apart, and so its cue | a strict player that changes edge may drop that cue | open |
| 120 ms after its first link, a restarted hub logged `clock_unsteady`. Its other feed locked at once on the same oscillator. From reading only: `RateWatch` can count two moves in its first few exchanges, before it knows the jitter, and with one path one objector is enough | 10 s dark, once | open |
