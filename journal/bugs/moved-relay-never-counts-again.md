# moved-relay-never-counts-again

**Found** by an independent check of decisions, on real processes.

**How it showed.** A source and two relays keep the log. North is moved by the recipe in docs/operations.md: its address is changed, the plan is
applied, and it is started there. Its old machine is switched off 10 s later. 35 s after that south dies, and a grant is given. Right outcome: the
recipe works, and north votes again with its new disk. So with two of three keepers well, the grant is done. With the argument `control`, the old
machine is switched off before the new one starts.

**Cause.** A host that had taken another name kept it, and only a server with its key's own name can be a keeper or a witness.

**Fix.** A server takes its name back about 22 s after the other host has gone, which it knows when the servers that it hears stop telling of a
duplicate. That starts its feeds afresh, so a source waits until it leads none.

**Cost.** Simulated with 5% loss and round trips of up to 210 ms, two sites missed no frame at that start in 40 seeds beside a second relay, nor in 40
with none.

**Not chosen.** To seat `north~2` would cost no fresh start. But one key could then hold two of three seats, and 0.3.0 refuses such a candidacy.

`Copies.ARelayTakesItsNameBackOnceTheOtherHostHasGone` and `tests/cases/decisions/moved-relay-never-counts-again.py` show it.
