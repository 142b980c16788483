# A grant beside a cut-off relay undid a confirmed withdrawal

Found by an independent check of the operator's tools.

**Showed.** `withdraw final rome` at the source, `grant final paris` beside a relay whose line was down, and rome played again
once it was back.

**Cause.** A command edits whatever table the node holds and signs it whole, and the table with the later date replaced the other.

**Fix.** A table replaces only those that it was made from. Tables that crossed all stand, and are merged as an observed-remove
set: each statement bears the version of the table that added it, and falls if a table that knew of that one lacks it
(`signed_rights.h`). Tables of the last release still replace all earlier ones. A file carries one more signed record, which only
`rights --force` issues, to overrule the others. The command also fails unless a source has confirmed it.

At first a grant won over a withdrawal that had not seen it. But a grant that fails beside a cut-off relay is given again at the source, and
its first copy then outlived the withdrawal. So a table also lists its last 250 removals, which win over any grant that crossed with them.

**Weighed and left.** Asking a quorum before each edit would refuse a withdrawal on match day because a standby is dead, and a
lone source with an empty disk cannot know its quorum. Allowing only what all crossed tables allow would darken every site after
one grant from an empty disk. Replaying a log of commands would double a large table.

**Tests.** `CrossedTables`, and `RandomCommands`: 40 seeds of grants and withdrawals with wrong dates, splits, and old and empty
disks. At first it failed in 39: after a table from a wrong year, two nodes signed the same next version, since virtual time has
no digits below a millisecond. The step is now a hash of the date.

**Cost.** 12 bytes for each run of statements, 16 for each removal, and the table's format grew at its end. A command beside a node that no source
hears waits 10 s, and fails.
