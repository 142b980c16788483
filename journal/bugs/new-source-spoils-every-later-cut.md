# new-source-spoils-every-later-cut

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** A site's channel carries a studio feed, and matches from a stadium with a source of its own. Between two matches that source is
replaced: it restarts with an empty state folder, while no node has its feed open. Nothing fails after that, and both hosts get every frame. Yet at
each later cut to that feed, the studio stops at the switch's time and not at the keyframe, and the hosts say that they missed the cut. The set has no
relay, only because a relay would keep the feed open for a minute. Right outcome: the old feed plays until the new one's keyframe is due, and no cut
is missed. `control` restarts the source with its state folder.

**Seen.** 2 of 2 runs. All three later cuts to that feed dropped 13 frames of the old feed (from the switch's time to the keyframe, so up to a group),
and were logged as `joined ... other sites may have cut sooner`. Control (disk kept): 0 frames, none missed. With three relays and a pause of 70 s,
the kick-off was logged so too (one run).

**Cause (by reading).** `Switcher::foresee` (src/core/egress/switcher.cpp) keeps `newest_[feed]` across the feed's closing, and ignores any frame
whose (epoch, number) is not above it. The new source's timeline starts at a lower epoch, so all its frames pass for repeats, and `slot->first` is
never set, until the edge restarts. `newest_` should be dropped when the timeline changes. The trigger is that of
new-source-between-matches-parts-twins; the stale state is another.

**Fix.** The switcher forgets a feed's newest frame when the timeline changes, or a lower number comes with a much later date.

**Tests.** `tests/cases/record/new-source-spoils-every-later-cut.py`, and `Switcher.AFeedThatANewSourceCountsAfreshIsCutToLikeAnyOther`.
