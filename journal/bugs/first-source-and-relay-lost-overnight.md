# The loss of the first source and one of two relays, at night, darkened the next match

**Found by.** An independent check of the [standing seats](../standing-seats.md), on real processes.

**How it showed.** It played 0 of 750 pictures, as with 0.5.0, though three sites ran throughout.

**Cause.** Only the relays had seats, and the standby lost the tie.

**Fix.** With an even number of relays, one idle edge has a seat too. The relays alone remain most of the roll. The cost: a source that returns to a dead, fenced leader may need that site to be on.

**Test.** The script `lease/first-source-and-relay-lost-overnight`, and `Night` in `takeovers`.
