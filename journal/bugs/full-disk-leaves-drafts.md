# A full disk left drafts of seals

**Found by** an independent check of the record's fixes, as a lead.

**Cause.** A seal is written as `.seal.new` and renamed. When that failed for a new file, the next try took a new random name, so a draft was left each second.

**Fix.** A write that fails removes its draft.

**Test.** `AsRunTest.AWriteThatFailsLeavesNoDraftOfASeal`.
