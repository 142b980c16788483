# A source that was lost just after full time darkened the next match

**Found by.** An independent check of the lease, on real processes.

**How it showed.** The next match played 0 of 750 pictures, with all other hosts up.

**Cause.** An edge stopped voting when its right ended, but kept its seat, and the roll froze with most seats mute.

**Fix.** A seated host votes for as long as it runs. An edge that closes a feed links to its sources for that. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/source-lost-at-full-time-darkens-next-match`, and `Seasons` in `takeovers`.
