# A control that failed beside a host with a fast date could undo later ones

Found by reading, while the test of random commands was extended.

**Cause.** Of controls that cross, the later date wins. A node that had heard no source since its start went by its own clock, and so did a source that was alone.

**Fix.** Without a signed date, a control bears that of most linked hosts, or the earlier of two. A node that is linked to no other refuses it, unless it is the only source; the command
failed there before too, but took effect later.

**Tests.** `ControlTest.OneHostsFastDateDatesNoControl`, and `RandomOperators`: grants and withdrawals of feeds and matches, plans by reload, controls, and revocations of hosts
and operators, with wrong dates, splits, kills, and old and empty disks. Its first failures were its own: two tables that were signed at one instant of virtual time, and a plan that did
not list the second source.
