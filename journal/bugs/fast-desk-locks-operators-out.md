# One fast date locked the operators out

**Found** by an independent check, whose report follows. `tests/cases/decisions/fast-desk-locks-operators-out.py` shows it.

One `grant` from a machine whose date is months ahead stops every operator's `grant`, `withdraw` and `apply` until that date is near, and nothing that the owner can run mends it.

**Promise.** docs/feeds.md: "A change replaces only the rights that it was made from, whatever its date." docs/security.md: an operator's key can "`apply`, `grant` and control" for 90 days. BUGS.md H4: one wrong date must lock nobody out.

**Shows.** The owner grants once with a date 180 days ahead, and it says Done. With the date put right, `apply --force` prints "Applied cup at" the wrong date again. The operator's `withdraw` then fails with
"it was not signed with the admitting key of the set cup", and rome plays on. The operator's `apply` says "someone else may be changing the set". Neither names the cause.
Any date past the end of the operator's key does it, so a month ahead is enough late in a key's life.

**Cause.** Each table's version must be later than the last (`Rights::version_after`), so the wrong date stays in all later ones. `ControlRecord::is_genuine` takes an operator's table only if `version <= issuer->expires`.
`LocalDesk::date` (src/app/console/rights_commands.cpp) signs with the machine's own date, where controls ask the node for the set's (`kGetVersion`). A renewed operator's key lasts only 90 days from the true date, so it does not help.

**How often.** 2 of 2 runs (a year, and 180 days), and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

**Fix.** A command beside a node signs with the set's date if the machine's is over an hour ahead of that. An unforced `apply` refuses a date that is a day ahead of every server's. The first draft always took the set's date, which would have let a source's fast date into the tables, and failed beside a node that is cut off.

**Test.** Only the case, since both rules are in commands that need a running node. The refusal by `apply` was tried by hand. It costs no frames.

**Tests added later.** The two rules are now functions of their own, `date_for_rights` and `require_sound_date`, so that CI can fail. `DateForRights.IsTheSetsOnlyIfTheDesksIsWellAheadOfIt` fails if the desk's date is always taken, and if the set's is. `SoundDate.OnlyOneThatIsADayAheadOfEveryServersIsRefused` fails without the refusal. Neither shows that the commands call these functions; the case does for `grant`.

**Left.** `plan`, `apply --force`, a rights file and a command beside a node with no links still sign with the machine's date, and a set that has such a table already is not mended.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
