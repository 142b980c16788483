# The manual's backup could overwrite the only whole copy

**Found by** an independent check of the record's fixes.

**Showed.** A source came back with an old disk. The restore left its shorter file, and the next backup put that over the whole one.

**Cause.** A file keeps its name while it grows, and the manual used one backup folder.

**Fix.** Each backup goes into a new folder, and after an old disk the report is given the backups too.

**Test.** `AsRunTest.TheManualsBackupAndRestoreWorkBesideARunningNode` runs the manual's lines; no test has the old disk.

**Left.** No command merges a backup into a folder that holds a shorter copy.

**Half of it stayed open at first.** No backup is overwritten any more. But an independent check pointed out that the node's own record still lacks the match after a restore onto an old disk, and that
reading the backups beside it is an instruction and no fix. The case follows the manual's new commands, keeps its demand, and was an expected failure.

**Second fix.** No `cp` can choose between two files of one name, so the restore now keeps both: it copies the backup's folder into the record, and readers take the folders
below as part of it, under the same checks. A seal's neighbour may lie in any of them. `cp -u` was considered, but a node that has started again rewrites the shorter file's seal,
which is then the newer. The case has the manual's new command, and the same demand.

**Test.** `AsRunTest.ARestoreOntoAnOldDiskLosesNeitherTheBackupsEntriesNorTheDisks`, `ARestoredBackupIsCheckedLikeTheRestAndMaySimplyBeOlder`.

**Cost.** The disk holds both copies. Removing a restored folder again is not seen as an edit: its time is unrecorded, as before the restore.
