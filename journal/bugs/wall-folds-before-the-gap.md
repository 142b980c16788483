# The wall's count lost the start of a long outage

**Found by** the seeded test of the report against the decoders.

**Showed.** It gave a site 443 missed frames, and the report 569.

**Cause.** The frames that end a stall are told before its gap. The wall folded old entries into its totals just then, when the stall counted for
nothing.

**Fix.** It folds nothing of a site until the end of its last stall has settled.

**Test.** `Record.IsTrueInTheWorldsWhereItOnceWasNot`.
