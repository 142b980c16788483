# A standby that was replaced at night let two encoders air

**Found by.** An independent check of the lease, on real processes.

**How it showed.** In a later split, two sites aired 200 pictures of different encoders for the same 4 s.

**Cause.** With no candidates, no roll was made. The old one listed the revoked key, so the leader needed no lease, while the seats elected the new standby.

**Fix.** A meeting always makes a roll, with the old seats if no voter runs. A source that is not on the roll needs the vote of one that is. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/standby-replaced-overnight-two-leaders`, and `Seasons` in `takeovers`.
