# A loss of power just after off-air billed the whole break

**Found** by an independent check, whose report follows. `tests/cases/account/power-off-after-off-air-bills-the-break.py` shows it.

New with the change (127d571) when all hosts go; also before when only the source is killed: a confirmed `off-air` is lost from the record, and the whole break is billed.
Promise: after `off-air`, a missing input "is not time on air", and a control outlasts restarts (docs/operations.md, Controls).
Shows: no matches in the plan. `off-air` says Done while the encoder still sends; 5 s later all hosts lose power. All the time until the next start (a night, say) is unrecorded at every site: 23.0 of 23 s. Control (power goes after 12 s): 0. Before the change: 0.
Cause: AirLog::tick (air_log.cpp:108) clears `untold` only on the open entry, which is stored at the next tenth second, so the last stored entry still says "goes on". The restarted source knows of the off-air control,
but tell_unled (air_log.cpp:72) writes no off_air entry for a break with begins == from. next_on_another_timeline (account.cpp:203) now carries that debt to the next start. Closing the entry when is_off_air changes should mend it.
How often: 2 of 2 runs of the script; the control passed 1 of 1. Load average was over 100.

**Fix.** A source ends its entry as soon as the last one's word that the feed goes on is no longer true.

**Test.** `OwnEntriesTest.ASourceStoresAtOnceThatItsTimeOnAirIsNotToGoOn`.

**Left.** The entry takes up to a second to reach the disk, and `off-air` does not wait for that.
