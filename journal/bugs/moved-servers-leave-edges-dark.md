# An edge that went back from a plan never called the moved servers

**Found** by an independent check, whose report follows. `tests/cases/plans/moved-servers-leave-edges-dark.py` shows it.

If the servers that an edge can reach are moved by `apply`, and the new ones start over 10 s after the old ones stop, the edge stays dark for good.

**Promise.** docs/operations.md: "move a relay: change its `address`, apply, and start it there"; `apply --via` is for just this. B5 / NET-10: back within 2 s once a
server answers. The apply exited 0, and its plan was right. A host's being down for 15 s "may cost time".

**How it shows.** One source and one relay get new addresses; `apply --via OLD` succeeds; the old machines are stopped; the new ones start 15 s later. After 10 s of silence
the edge logs `plan_refused` and goes back to the old `join`, where nobody will ever answer. It never tries the plan's addresses again: 0 bytes 45 s later.
No later `apply` can reach it, so every site needs a login. The same if only the one relay is moved and edges cannot reach the source (1 of 1).

**Cause** (by reading). src/app/program/plan_follower.cpp:167 and `AppliedPlan::go_back` (src/app/config/applied_plan.cpp) drop the new `join` altogether. The part is tried again only by
`note_first_contact` (line 179), which needs a contact by the old settings. Calling both lists would do. Same code as `new-relay-and-cut-undo-plan`, other harm.

**How often.** 2 of 2; control (new servers up after 3 s) passes.

**Fix.** A host that goes back stores the `join` that it gives up. If the old settings bring no answer in 5 s either, it calls both lists. Any answer after that already made it take the part again.

**Test.** `PlanFollowerTest.AHostThatWentBackInVainCallsThePartsServersToo`. It needs the new function, so only the script was seen to fail without the fix. `APlanThatWasStoredWithoutAGivenUpJoinOpens` covers the stored file, which gains a field at its end; older programs pass over it.

**Cost.** Moved servers that start in those 5 s are found at their end.

**An option that lost.** Calling both lists at once: an early answer from a new server would pass for proof that the part was to blame.
