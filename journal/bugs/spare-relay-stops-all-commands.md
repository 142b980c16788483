# A spare took a live keeper's seat, and no command could be given

- **Found by** an independent check of the log of decisions.
- **How it showed.** A relay died, and a spare started within 30 s. The dead relay kept its seat for good.
- **Cause.** A second source's seat was swapped first. The new keeper then waited to catch up with the dead one.
- **Fix.** That swap waits while any keeper is missed. A keeper that has run since it was seated has forgotten nothing, and need not catch up. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `SmallSet.ASpareThatStartsAfterAKeepersDeathTakesThatSeat`, and the case `spare-relay-stops-all-commands`.
- **Cost.** None.
