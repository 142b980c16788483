# commands-keep-restarted-edge-dark

**Found** by an independent check under load, on real processes.

**How it showed.** An operator's script enters next week's rights beside the source, one `grant` after another. Meanwhile three far edges are killed
and started again after 3 s, five times. Right outcome: each edge plays within 2 s of its start. In `control` no command is given.

**Cause.** An edge takes no view unasked, and forgot that it had asked whenever the server's head moved. So it dropped every answer that the next
entry overtook. It also counted as current only while no server was ahead at that instant.

**Fix.** It remembers that it has asked, and counts as current if it has what each server had within the last 2 s.

**Wrong guesses.** The second rule alone, which was the suspected cause, left 5 of 15 restarts short of 19 to 172 frames. With both, none lacked over
4. I then kept `asked_at` itself, which also changed the order in which servers are asked. `PlanAtScale` through two relays took 5.1 s with that,
against 3.1 s before and 2.9 s now (simulated, one seed).

`Recovery.AFarEdgeCatchesUpDuringARunOfCommands` and `tests/cases/decisions/commands-keep-restarted-edge-dark.py` show it.
