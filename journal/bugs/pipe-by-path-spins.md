# A pipe given as /dev/fd/N spun a core

- **Found by** an independent review: 95% of a core once the writer had ended.
- **Cause.** Every pipe with a path was opened again at its end, and one without a name reports its end again at once.
- **Fix.** Only a pipe that lives on a disk is opened again. The other kind ends as standard input does.
- **Test.** `PipeInput.OneWithoutANameEndsWithItsWriter`.
