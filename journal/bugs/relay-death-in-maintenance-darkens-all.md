# In a source's maintenance, one relay's death darkened every site

**Found by.** An independent check of the lease, on real processes.

**How it showed.** Both sites played under 40 of 600 pictures.

**Cause.** The last match's takers were seated and mute, and one of two relays was not most of them.

**Fix.** Seats vote for as long as they run, and half of the relays keep a fenced source on air. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/relay-death-in-maintenance-darkens-all`, and `Seasons` in `takeovers`.
