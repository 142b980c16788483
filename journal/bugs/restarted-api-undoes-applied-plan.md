# restarted-api-undoes-applied-plan

**Found** by an independent check of the mends to rights and matches, on real processes of `cc16a2d7`.

**How it showed.** Bert takes rome's right out of the API's plan and applies it. Oslo is down, so the call waits for it. The API is killed once the
plan is in force, and starts again. Anna then fetches the plan, adds an output, and applies it without `force`. Right outcome: "to undo someone else's
change, it needs --force", so she is given Bert's plan or is refused, and rome stays without the feed. With the argument `control`, the API is killed
after Bert's answer.

**4bfc606f shows it too: a gap in "Refuse a plan from a token that has not seen the last one".** Bert's plan withdraws Rome's match. It is in force,
but the call still waits for a host that is down when the API is killed. After its restart, `plan` gives the plan from before. Anna edits that and
applies without `force`: 200, and Rome has the match again. 2 of 2 judged runs; the control passes.

**Cause,** by reading: `apply_in_turn` (app/api/long_commands.cpp) stores the plan and `note_applied` only after the command has ended. The folder's
`.admitted` knows the table sooner, so `has_changed_since` takes it for its own. By the code, an outcome of `unknown` leaves the same state.

**Fix.** The API writes a sent plan down before it applies it. Before it hands out or applies another, it asks the log whether that one is in force,
and if so stores it. If not, the next `apply` makes the folder forget its version, so that it counts as someone else's change should it land after
all. The same covers an outcome of `unknown`.

**Cost.** While a sent plan's fate is open, `plan` needs a server to answer.

`SentPlanTest.*` and `tests/cases/api/restarted-api-undoes-applied-plan.py` show it.
