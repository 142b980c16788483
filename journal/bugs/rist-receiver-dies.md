# A RIST receiver's death went unseen

**Found by** an earlier independent review.

**Mended.** A caller without a peer drops its frames. Those of the 5 s before the peer is given up no longer count either: see
`srt-listener-no-decoder.md`.

**Test.** `ConfirmationsTest.FramesIntoADeadConnectionAreNotDelivered`.
