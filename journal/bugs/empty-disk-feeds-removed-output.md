# An edge with an empty disk plays by its own file for an instant

**Found** by an independent check, whose report follows. `tests/cases/plans/empty-disk-feeds-removed-output.py` shows it.

An edge that starts with an empty disk sends its first 1 or 2 frames to an output that an applied plan has taken away.

**Promise.** RULES: "A node that comes back with an old or empty disk catches up before it votes or answers." docs/promises.md, `controls`: the plan "outlasts a lost disk".

**How it shows.** `apply` moves rome's output from one decoder to another (or drops a feed from its `takes`). rome loses its state folder and starts. It plays by its
own file until its part is in force, so the old address, which may by now be another channel's decoder, gets 1 to 3 frames, and the right decoder lacks them.
Also seen once at a host that was down during the apply and kept its disk. A source does not do it (12 restarts with an old `input`: nothing leaked).

**Cause** (by reading). Playout waits for the rights and the clock, but not for the host's part, although the table that it has by then says that a plan was applied later
than its file (`applied_at` > `planned_at`). In one log the rights came 0.03 s after the start, and the part 0.26 s after
(src/app/program/plan_follower.cpp, `new_part` and `read`).

**How often.** 12 of 12 starts with the script, and 8 of 14 at 10% loss; control 0 of 6. On loopback only, where the clock locks within 0.2 s; not tried on long paths.

No fix has been tried in code. An edge could keep its feeds closed while its table names it and was applied later than the settings that it runs with. But parts are held only by servers, and edges can give the table back to servers that have all lost their disks. Such an edge would then wait for good, so the wait needs an answer that no part exists, which the protocol lacks.

**Fix.** An edge begins to play a feed only when a server has said which part is the edge's last, and that one is in force (`PartQuery`, one new message).
If a table says that a part is due and the server has none, only a server that has been linked for 10 s can say that it is lost; the edge then plays by its own file.
The feed stays open meanwhile, so the clock locks and frames gather (`Playouts::set_held`). Those that pass are logged as `the edge was still joining`.

**Tests.** `PartQueryTest`, `PlayoutsTest`, and the case.

**Cost.** One question to each server, while the clock locks. Servers that do not know it ignore it, and the edge plays after 30 tries, or 1.5 s. An edge whose part no server has is dark until a server has run for 10 s.

**Left.** An edge that is cut off during an `apply`, and does not restart, plays by its old part until the new one comes. SRT and RIST outputs of the own
file are still called at the start, though they get no frame.
