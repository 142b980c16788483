# A stale list of outputs excused the output that an edge had

**Found** by an independent check, whose report follows.

New with the change (90b07b3): `report --outputs` excuses the output that an edge really has, and bills the one it gave up.
Promise: docs/operations.md, "An output is charged only while its edge has it"; frames_missed and unrecorded_seconds.
Shows: apply moves rome to site france with a new output, a second apply moves it back to italy. rome is frozen 5 s; the decoder on 6001 lacks 151 frames.
The report has 6001 with 0 missed and 0 s unrecorded (also for an 8 s stop), and the long-gone 6000 with 151. The program from before charged 6001 its 151 (and 6000 too).
Cause: lists are kept per site and host (as_run.cpp, AsRun::add), OutputLog::tick repeats one only hourly and not at a change of site, and
postings.cpp:99 copies them only into an empty record. So italy's last list is stale, and Accountant::times_without believes it even while the output records played frames.
Same cause: (a) an edge rolled back to the old program, then given another output: 702 played, 0 of 151 missed, 0 of 8.6 s unrecorded, since the last list stands
with no end (1 run). (b) after one move of site, a later output is charged 8.9 s from before it existed, as that site has no earlier list (also before; 1 run).
Idea: keep lists per host name, and let an output's own entries overrule a list.
How often: 3 of 3; control 2 of 2 pass.

**Fix.** The report keeps the lists by host, whatever its site. An output that records frames after a list that lacks it is owed from then until the next list.

**Test.** `AsRunTest.AListOfOutputsHoldsAtAnySiteAndGivesWayToAnOutputsOwnEntries`.
