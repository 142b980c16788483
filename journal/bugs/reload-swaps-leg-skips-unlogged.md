# A new leg that is ahead can skip pictures unlogged

**Found** by an independent check, whose report follows. `tests/cases/inputs/reload-swaps-leg-skips-unlogged.py` shows it.

A reload that brings a faster leg still skips the difference with no gap logged and nothing billed, if it also takes another leg away or if the new leg is more than about 2 s ahead, though the slow leg stays.

**Promise.** docs/inputs-outputs.md, Two legs: legs may be 1 to 10 s apart, and "the frames between are a gap". `gap log` and `report`. CHANGELOG: the pictures that a reload skips "by adding a faster leg, are logged and billed".
The known issue excepts only an input that is replaced, so that nothing is left to compare.

**How it shows.** The legs are a dead one and one that is 1.5 s behind. A reload corrects the dead one's URL: 45 pictures are lost, 0 logged, 0 missed.
With `far`, a leg that is 3 s ahead is only added: 90 lost, at most 1 logged. At 5 s, 150 lost and 0 logged. A second reload 0.5 s after one that added a leg at 1.5 s also gave 45 lost and 0 logged (once).

**Cause** (by reading). `tell_of_change` calls `note_added` only if all former legs stay; one that stays and flows would do. An added leg takes over after 2 s, before the slow leg has reached anything that it brought, so it passes for another encoder.

**How often.** 3 of 3 for the swap, and 2 of 2 for far legs. The control passes. ba45c44 did not bring it in, but leaves it: the last release fails both.

**With no reload.** A leg that is listed from the start, and first comes through when it is 3 s ahead, does the same: 90 lost and at most 1 logged, also in the last release (once each). A leg that had flowed before its cut is logged rightly.

No fix has been tried.

**Mended.** The ledger outlives a reload, and the new leg is held until the old one comes to it, so nothing is skipped ([ledger](../ledger.md)).
