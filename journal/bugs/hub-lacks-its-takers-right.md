# A hub lacked the right of its taker, or kept it

Found by an independent check of rights and one of hubs.

**Showed.** A taker got 0 of 80 frames of a granted match once another taker had left the plan, and 0 of 200 at a new hub. By the manual's steps a hub kept a feed that was withdrawn from its taker.

**Cause.** Only the plan gave hubs their takers' rights, and as their own.

**Fix.** `facts_of()` derives them from every table ([the decision](../one-table-in-force.md)). A withdrawal from a hub no longer stops its takers, and is refused with their cure.

**Test.** `rights/other-takers-removal-darkens-granted-taker`, `hubs/granted-match-stays-at-old-hub`, `AtAHub` and `RandomTournaments`.

**Then.** A check of that fix found two ways in which it undid a withdrawal from a hub unseen: a plan that sold the feed to a taker there, and any edit of a rights file of 0.5.0. Both now stop. The scripts are in `sales/`.
