# A standby that was left alone at night was never fenced

**Found by.** A random test of whole seasons, in a study of the roll.

**How it showed.** The first source was stopped at night, and one of two relays died. The morning was dark.

**Cause.** A follower takes the lead only if some node with the feed open lacks the leader too.

**Fix.** A follower that has lost its leader has the seated relays open the feed. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/first-source-in-maintenance-overnight`, and `Seasons` in `takeovers`.
