# secret-file-with-mark

**Found** by an independent check of sizes and bad input, on real processes.

**How it showed.** A plan takes an SRT input's passphrase from a file, by {file:PATH}. The file was saved on Windows, as UTF-8 with a byte-order mark
and CR LF, as the plan itself was. The encoder has the passphrase that any editor shows in that file. Right outcome: the secret is read as it was
typed and oslo plays, or else `plan` names the mistake. With the argument `control`, the secret's file has no mark.

**Cause.** A secret's file had a reader of its own, which took the byte-order mark for part of the passphrase.

**Fix.** One reader decodes plans, node files and secrets: UTF-8 with or without a mark, and UTF-16 in either order.

`ReadText.GivesWhatAnEditorShows` and `tests/cases/stress/secret-file-with-mark.py` show it.
