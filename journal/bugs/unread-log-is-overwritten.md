# A log that could not be read for a moment was overwritten

- **Found by** an independent check of suspected losses. A review of the code found the two related faults below.
- **How it showed.** A set's only server could not read `decisions` for its first 3 s. Afterwards the log had one entry in place of three, and a withdrawn site played.
- **Cause.** A failed read counted as an empty file. The file was never read again, and the next save replaced it.
- **Fix.** A file of decisions that gives a system error is read again every second, and is never written meanwhile. The server gives no vote and takes no command until then, and nobody
  counts as having caught up with it. A file whose content is damaged will not mend, so it is kept as `NAME.damaged`, and the server goes on as with an empty disk.
- **The same mistake elsewhere.** A short read passed for a damaged file. A failed `fsync` of the folder was ignored, so a vote counted as stored though a power cut could undo it.
  An upgrade went ahead between two tries of a failed write, and the new process started from older files.
- **Tests.** `StateFile.OneThatCannotBeReadIsNotEmptyAndADamagedOneIsKept`, `StateFile.AWriteFailsIfItsFolderCannotBeSynced`, and the case `unread-log-is-overwritten`.
- **Cost.** A server whose file stays unreadable does not vote until someone moves that file away; it used to learn the log again by itself. A node whose disk is full is not upgraded.
