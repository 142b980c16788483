# Faults of decisions that earlier entries admit

**Found by** an independent reading of the journal.

| fault | outcome |
| --- | --- |
| A keeper that votes twice forks the log | No fix with three keepers. Two pairs share only the liar, and to need all three would stop commands when one dies. `Log.DISABLED_AKeeperThatVotesTwiceCertifiesOnlyOneEntry` shows it |
| Two halves that never met each seat keepers | Does not happen any more. The later source's key lists the earlier one, and it waits for that. `HalvesThatNeverMet.DoNotBothBeginALog` |
| With two servers, an unknown change is in force, and may be undone | No fix that keeps `extend` and `ban` working while the relay is dead. The command says both things, and no `Done` rests on it |
| A cut just after an `apply` that moved the servers undoes a part | [Mended](new-relay-and-cut-undo-plan.md), unless the host restarted during the trial |
| A right given by the API or `grant` stops the next `apply` | Left. The refusal is what keeps that `Done` from being undone; see [the API](../the-api.md#left-as-it-is) |
| A leader's wrong date was overruled only after 18 s | Explained by reading, and not run again. The audit gives about half of its hosts a date up to a month off, and the rest up to 2 s either way. Overruling needs over half of the source's peers within 2 s of their median, which then depends on who is linked. With no such majority, nothing shows which date is right |
| A node whose last key is revoked reads `sealed` | Open. [A mend was undone](revoked-key-seals.md), since it unsealed every removed venue |
| A revoked edge shows as a fault again after the source restarts | [Mended](withdraw-waits-into-a-grant.md) for plans that the admitting key applies |

Three open issues have one cause: a source with a replaced plan, a site whose right is withdrawn and an empty edge beside a revoked source are each cut off from those who know.
They cannot tell that from the others' death, so to stop them would darken sites whenever most keepers die. Each now has a disabled test in `recovery_test.cpp`.
