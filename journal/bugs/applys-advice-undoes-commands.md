# Following the advice of `apply` undid commands that it had not named

Found by an independent check of rights.

**Showed.** Over extra time it advised `--force`, which dropped the day's rights. After another desk's plan it named only that, and `--force --keep-grants` gave a withdrawn match back.

**Cause.** Three places refused, each for its first reason and in its own words.

**Fix.** One refusal lists all reasons. The folder keeps them in `NAME.refused`, and a `--force` that would undo more is refused again.

**Test.** `rights/applys-advice-drops-the-days-rights`, `rights/other-desks-plan-hides-undone-withdrawal` and `Objections`.

**Then.** A check of that fix found that one caller of the API cleared another's refusal. Each token now has its own (`sales/other-callers-plan-lets-force-undo-more`).
