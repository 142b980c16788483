# A running node cut off a record that was restored into its folder

**Found by** an independent check of the operator's tools.

**Showed.** A source started on a new disk, and the day's saved files were copied back. 17 s later the restored match had 398 of its 961
frames, and was `edited`.

**Cause.** Every node named the day's first file `DAY.1`. The restore overwrote the new run's file, and the node then cut what it found
there to its own length.

**Fix.** A file's name has a random tag (format 3), so no restored or copied file meets another of its name. Seals name the files before and
after them, since numbers no longer can. Only comparing the seal before a write was considered: it saves the restored file, but the copy has
by then destroyed the running node's own. If an older copy of the very file that is being written is put over it, the node writes its own
seal again, so the loss shows, and begins another file.

**Test.** `AsRunTest.ARecordThatIsRestoredBesideARunningNodeStaysWholeAndSoDoesItsOwn`,
`AnOlderCopyOverTheFileThatIsBeingWrittenDoesNotPassAsWhole`, and `TheManualsBackupAndRestoreWorkBesideARunningNode`, which runs the
manual's lines.

**Cost.** A new format, which earlier releases refuse to read. Both earlier formats are read as before
(`ANodeGoesOnBesideTheRecordsOfEarlierReleases`).
