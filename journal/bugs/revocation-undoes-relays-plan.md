# Revoking an operator still undoes her applied withdrawal, if only another relay holds it

**Found** by an independent check, whose report follows.

**Promise.** docs/security.md: `revoke` fails while the rights bear that signature or the node "may have missed such rights". 7ba05fd: "let no plan or revocation undo a withdrawal that it missed". The docs do say "every source of the plan and a relay", so this is a hole in that rule.

**How it shows.** One of two relays is cut off, with anna's machine. Her `apply` exits 0: "Applied cup ... final is withdrawn from paris, rome", "In force: south" (the others are listed as "No answer", and as getting their part on return).
An unforced `revoke` of her key beside the source says Done. After the line's return **rome and paris still play (270 kB in 3 s)**, and `controls` lists the feed as theirs.

**Cause.** src/core/control/control.cpp:266, `is_up_to_date`: its comment says that *any* relay can confirm a plan, but it asks for the word of only *one*. Either it needs every relay, or `apply` must not exit 0 until a source has the plan.
By reading, `require_every_source` in apply asks no relay at all.

**How often.** 3 of 3 on 5710397. `control` (no cut; `revoke` refuses) passes.

**Fix.** An unforced `apply` fails until a source has the plan, as every other command does. Asking every relay before a revocation would let one dead relay block it.
The operator's unconfirmed withdrawal still falls with her key, but she has been told that it may.

**Test.** `ApplyTest.FailsUntilASourceHasThePlan`.

**Cost.** A script that applies a plan while all sources are off now sees a failure. `--force` still exits with 0 there.
