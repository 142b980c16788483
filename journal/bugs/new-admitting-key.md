# After a change of admitting key every report was edited

**Found by** an independent check of the operator's tools.

**Showed.** A match played wholly under the new key was `edited`, with either key.

**Cause.** One admitting key had to have issued every sealer of two days' files.

**Fix.** The files that the new key found in the folder (see `revoked-key-seals.md`) are no edit. They make a report `unchecked` only if
they reach into its span, and `--key` adds the old key to the node's own.

**Test.** `AsRunTest.ANewAdmittingKeyMakesNoEditOfWhatWasSealedUnderTheOldOne`.
