# A keeper with a full disk kept its seat

- **Found by** an independent check of suspected losses.
- **How it showed.** A spare ran, but when another keeper died a withdrawal was refused.
- **Cause.** Any packet counted as a sign of life.
- **Fix.** A keeper counts as heard only while it says that its log is stored. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `ControlTest.AKeeperWhoseDiskIsFullIsReplaced`, and the case `full-keeper-keeps-its-seat`.
- **Cost.** None.
