# A new spare vouched for a source with an empty disk

- **Found by** an independent check of suspected losses.
- **How it showed.** Both were cut off. A grant said `Done`, and was gone when the line returned.
- **Cause.** Any server's word showed that the others had never run, even that of one which had never run itself.
- **Fix.** Before there is a log only the admitting key can vouch, if its folder has no mark. Afterwards only a server that the log names. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, `SmallSet.OnlyTheAdmittingKeyBeginsALogWithoutASpareAndNoLaterCommandWaitsForIt`, and the case `new-spare-vouches-for-emptied-source`.
- **Cost.** A first command with two of three servers needs the admitting key.
