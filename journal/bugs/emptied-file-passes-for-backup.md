# An emptied file passed for a backup

- **Found by** an independent check of the fix for [backup-across-midnight-is-edited](backup-across-midnight-is-edited.md), which caused it.
- **How it showed.** A closed file was emptied, and moved with its seal to a subfolder. The record was `unchecked`, and the signed statement lacked an outage of 5 s.
- **Cause.** Any file of a subfolder's last two days was allowed to be short.
- **Fix.** A file that another follows, in any folder, may be short only if a whole copy of it is there too.
- **Test.** `tests/cases/account/emptied-file-passes-for-backup.py`.
- **Cost.** A short backup of a file is `edited` if the node went on and its whole file is lost.
- **Left.** The last file of a chain can still be emptied in this way, which gives `unchecked`.
