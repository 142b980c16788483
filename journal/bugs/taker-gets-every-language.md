# A taker got languages that it had not bought

Found by an independent check of hubs.

**Showed.** All three, once a played match had left the plan, or the hub had refused its part, or a command had put the taker into a group.

**Cause.** The right went by the log, and its selection by the hub's file.

**Fix.** Selections are in the table, reach a hub in the same view as the right, and pass to its outputs together with it. A grant keeps its selection when the plan's right goes.

**Test.** `hubs/tidied-plan-gives-every-language`, `hubs/refusing-hub-gives-every-language`, `AtAHub` and `RandomTournaments`.

**Then.** A check of that fix got every language in five more ways: by a grant after the tidying, by leaving the group, by a hub or a command of 0.5.0, and by tidying with the first plan after the upgrade.
The selection had been kept in the table alone, and only for a grant that existed. The plan's reader now keeps it, for the hub's file too, until another right replaces it. `apply` stops at that first plan. The scripts are in `sales/`.
