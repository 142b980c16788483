# A backup that was made across midnight or a restart counted as edited

**Found by** an independent check of the operator's tools.

**Showed.** The manual's `tar` ran on air. Once that was restored, `report` failed and no statement was signed, for good.

**Cause.** `tar` lists the folder first and reads each file later. `head.seal` and the last seal then name a file that the copy lacks, and a closed seal can lie beside a short copy of its file.

**Fix.** In a backup, that is `unchecked`, with a remark that names the file. It holds only for the last files of the copy's last two days. A backup is any folder below a record, or a bare folder that is not named `as-run`.

**Test.** `tests/cases/account/backup-across-midnight-is-edited.py`, also with `restart`. `AsRunTest.ABackupIsNeverEditedWhateverItsNodeDoesWhileItIsMade` copies in random order beside restarts, renewals and midnight, and `ABackupMayLackOnlyTheLastFilesOfItsLastDaysAndIsThenNotSealed` has the limits.

**Cost.** Removing the newest files of a backup gives `unchecked` and no longer `edited`. The two folders are alike byte for byte, so no reader could tell them apart. A node's own folder is judged as before.

Not mended: a day that `keep_records` deletes while it is copied may be in the backup in part, which is `edited` for spans that reach it.
