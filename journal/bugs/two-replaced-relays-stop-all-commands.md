# Two replaced relays stopped all commands

- **Found by** an independent check of the log of decisions.
- **How it showed.** The recipe's own `apply` failed, with all three servers running.
- **Cause.** A revoked keeper counted as able to vote if any peer had its name.
- **Fix.** It counts only if it shows the voting key that was seated. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `two-replaced-relays-stop-all-commands`.
- **Cost.** None.
