# An undone control came back when an old edge was switched on

Found by an independent check of the operator's tools.

**Cause.** The undoing fell with its signer's key and left no mark, so the older control was news again.

**Fix.** A source that sees a control fall signs what holds now at that version. Keeping each signer's records would have brought
the old control back at once, which is as wrong.

**Test.** `ControlTest.AnUndoneControlStaysUndoneWhenTheKeyThatUndidItIsRevoked`.

**Left.** No mark is made if no other source ever holds the fallen record.
That was mended later: [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
