# A recording that was moved off or deleted went on into nowhere

- **Found by** an independent check of the clients: 210 of 210 later frames were in no file, with no line in the log.
- **Cause.** The path was opened once.
- **Fix.** Before each frame the output looks whether the path still names its file, and otherwise opens it again and warns.
- **Test.** `Recording.GoesOnInANewFileWhenItsOwnIsTakenAway`.
- **Cost.** A renamed recording no longer grows.
