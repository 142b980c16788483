# upgrade-with-spare-stops-all-commands

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A set runs 0.3.0. Its first command was given while the source was alone. Then a relay and a spare were admitted, and only the
relay was started. Commands say `Done`. The relay and the source are upgraded on air, with no fault. From then on every command is refused, even with
the admitting key. Right outcome: the set takes commands after the upgrade as before, since a spare that has never run holds nothing. With the
argument `control`, the relay runs before the first command.

**Shown.** 2 of 2 by hand, and 1 of 1 with a plan (`apply` adds two relays; one is started). No fault is needed. The control
passes, and so does the last release upgraded to itself: **a regression**. `apply` and the admitting key are refused too; `keepers --renew` ends it.

**Cause.** 0.3.0 wrote no entry for a second server that came after the first command. `Census::holds_nothing` (census.cpp) lets only a server in the
log vouch for the spare. `Seats::review_lone_seat` would write "relay holds the log too", but `Replica::doubt_of_lone_log` blocks that entry on the
same spare. So it never heals.

**Fix.** A server that 0.3.0 noted with a lone keeper's votes counts as named by the log, and can vouch for a spare.

`tests/cases/decisions/upgrade-with-spare-stops-all-commands.py` shows it.
