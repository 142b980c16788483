# Hiccups kept a source from ever leading

**Found** by an independent check, whose report follows. `tests/cases/sources/hiccups-keep-source-from-leading.py` shows it.

A source whose host stalls for over 60 ms at least once a second never takes the lead after a start of the whole set, so every site stays dark, though the same source carries every frame once it leads.

**Promise.** docs/promises.md, `recovery`: back within 2 s of a restart. docs/limits.md asks only for "one server that answers". docs/operations.md has the whole set restarted for an upgrade.

**Shows.** The only source is stopped for 150 ms in each second, and oslo plays 450 of 450 frames. All nodes are stopped and started, and oslo plays 0 of 450 from 8 to 23 s later. A first start is the same, with 120 or 300 ms.
A restart of the source alone is not hit. It first came with no signals at all, on overloaded cores: one feed stayed dark for 35 s, until the run ended, and its source logged nothing about why.

**Cause**, from reading. `LeaderWatch::is_first` (src/core/source/leader_watch.cpp) waits a whole `kLongestAnswer` (1 s; 2 s at a standby) after `awake_since`, which each freeze of over `kLongestRest` (60 ms) sets anew.
The time awake should add up across freezes, or the wait should have a limit.

**How often.** 2 of 2 runs of the script, 2 of 2 first starts, and 1 of 1 with the last release, which has it too. The control passed 3 of 3.

**Fix.** The cause was as reported, and the wait for a dead leader's beacons had it too. Both waits now add up the time awake (`LeaderWatch::end_of_wait`). Each freeze must also be followed by as long awake, up to the whole wait,
so a source that was stopped for long still listens afresh before it leads.

**Tests.** `LeaderWatchTest.TheWaitsForWordFromOthersAddUpAcrossHiccups` and `ALongFreezeBeginsTheWaitAgainThoughAHiccupFollows` fail without the fix. The script passes, with 450 of 450 frames.

**Cost.** None measured. By reading, a source whose every spell awake is shorter than the stall before it still does not lead.
