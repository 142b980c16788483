# A steady case failed beside the compilers

**Found by** CI, twice. The second time its output had lost the case's name.

**Showed.** In `old-format-file-overrides-seal`, `off-air` exited with 1.

**Cause, inferred.** The steady cases ran while the compilers wrote gigabytes to the same disk, and a node refuses a command that it cannot store in time. With each `fsync` slowed by 1.5 s, that case failed in the same way, and so did the three others that we tried.

**Wrong guess.** We blamed the processors. But all 90 passed, 14 at once on five processors that were stopped for 40% of the time, 40 ms at a stretch. With stops of 0.7 s every 3 s, three failed.

**Fix.** The steady cases have the machine to themselves, and they and the tests in real time keep their folders in memory. No case changed. A failure is repeated at the end of CI's output.

**Cost.** About three minutes of CI. Those tests no longer meet a real disk's delays there; the cases of slow and full disks make their own.

**What failed.** We tried keeping every processor busy at idle priority, so that the host need not wake it. An idle timer then saw 407 to 699 stalls of over 8 ms in 10 s, against 12 to 71.

## The tests in real time filled the machine too

Sixteen at once under ASan kept 71% of the processors busy, most of it in the kernel, and the host took another 27%. Two of the first 127 tests failed, with stalls of seconds.
Six at once kept 27% busy, and the host took 194 s in the whole pass, against 657 s in an earlier one. That is one run of each, on a host whose own load varies.
So each test now gets five processors. ASan's pass takes five minutes where it took three, and the optimised one eight where it took four.
CI waits for a quiet machine for two minutes at most, where it waited five, so that a bad day stays within its limit.

That pass showed a race in a new test. `SiteChannel.ItsWaitForAFirstKeyframeIsNoLoss` counted a viewer whose connection had closed, and failed within 20 repeats in each of six processes.
It now keeps the connection open, and passed 360 of 360.

TSan's pass showed two more. Nobody but their author has read these two changes.

- It reported a race in freeing an exception that a helper thread had put in a future, in 7 of 900 runs of one test. The count that orders the two threads is in libstdc++, which is not instrumented.
  `app_test` now suppresses reports from freeing a future's result. The program itself has no such suppression.
- `Outputs.ALargeFrameOnManyOutputs...` allows a write 5 ms of processor time, where sending everything takes 50. Its medians were 2.0 to 2.8 ms optimised and under ASan, but 3.7 to 5.6 under TSan.
  **The limit is now 15 ms under TSan**, and stays 5 in the other two builds.
