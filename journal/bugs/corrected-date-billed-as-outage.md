# A date that is corrected while all hosts are down is billed as an outage

**Found** by an independent check, whose report follows. `tests/cases/account/corrected-date-billed-as-outage.py` shows it.

New with the change (127d571): if all hosts restart on air and come back with a later date, the step of the date is billed to every site as unrecorded.
Promise: "A wrong date moves what --from and --to choose, but not the sums" (docs/operations.md).
Shows: dates an hour slow; all killed for 3 s; back with the right date. A 36 s feed has 3614 s unrecorded. Control: 11.6 s. Before the change: 0 s.
Cause: next_on_another_timeline (src/core/telemetry/account.cpp:203) takes the difference of two timelines' dates for elapsed time, with no bound. It needs a date that no other hosts overrule.
How often: 2 of 2 runs of the script; the control passed 1 of 1. Load average was over 100.

**No fix has been tried.** After all hosts have restarted, the record has nothing but dates to tell how long they were down, and a bound would hide long outages.
To undo the change was weighed. It would take every outage of all hosts out of the figures again, which needs one fault where this needs two. A remark names the time that is billed.

## Mended since, unless the sources reboot

**Fix.** The record has more than dates if a source's host has not rebooted: its state folder says what feed time was by its oscillator. It used to throw that away when the date disagreed. Now, if it is back on a new timeline,
it writes a `date_stepped` entry that puts that moment on the old one, and the debt ends there. The entry can only shorten a debt, is ignored if the old timeline's record runs past it, and is not written unless the date has stepped.

**Tests.** `AsRunTest.AStepOfTheDateWhileAllHostsAreDownIsNotOwed` and `OwnEntriesTest.ASourceWhoseDateWasSteppedDatesItsReturnOnTheTimelineThatItLeft`; only the case checks the way from the state folder. It has 11.4 s unrecorded, where it had 3614.

**Cost.** If all nodes are down and the source's virtual machine is also paused with its oscillator, the pause is not billed. A suspension that the kernel knows of is counted.

**Still open** after a reboot, which the case's argument `reboot` shows. An hour's outage with right dates, and a short one in which the date gains an hour, leave the same disks and the same clocks.
The encoder's stamps were weighed as a witness. An encoder that restarts in the outage gives any stamps, so they would hide real outages.

## Undone, and open again

That cost was a worse bug: [paused-source-hides-outage](paused-source-hides-outage.md). A source cannot tell a date that has gained from an oscillator that has lost, so the
fix hid real outages of a set whose dates were all right. It is undone, with its two tests. The case fails again, with `reboot` and without.

## Mended by a column of its own

The time between two timelines is `down_by_dates_seconds`, and is never added to `unrecorded_seconds`. That hides no outage and bills no step of the date as measured time.
