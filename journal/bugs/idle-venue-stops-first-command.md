# idle-venue-stops-first-command

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A set on 0.3.0 has been run by `plan` alone. Its plan has a second venue, whose source is not switched on until a later day. The
source and both relays are upgraded on air. The first match goes to extra time, and an operator runs `extend`. It is refused, and so is the released
command with the admitting key. Right outcome: the match is extended, as it was before the upgrade, with three of four servers running and no fault.
With the argument `control`, the second venue runs.

**Shown.** 4 of 4, with no fault. The control and the last release pass: **a regression**, though the new manual describes the rule.
Refused: an operator's key, a keyless command beside the source, and the released `extend` and `apply` *with* the admitting key. The new program with
that key works.

**Cause.** `Census::objection_to_beginning` (`may_have_begun`) awaits every source that nobody has met. The released command sends no `issued`, which
is probably why `Census::holds_nothing` takes the venue for an earlier source. Upgrade steps that begin the log, by one real `apply` with the new
program, would avoid it.

**Fix.** Under a set's first plan, no source has older files by which it could have begun a log, so one that has never run is not awaited. Once the
plan has changed, the first command needs the admitting key.

`tests/cases/decisions/idle-venue-stops-first-command.py` shows it.
