# A steady case failed beside the compilers

**Found by** CI, twice. The second time its output had lost the case's name.

**Showed.** In `old-format-file-overrides-seal`, `off-air` exited with 1.

**Cause, inferred.** The steady cases ran while the compilers wrote gigabytes to the same disk, and a node refuses a command that it cannot store in time. With each `fsync` slowed by 1.5 s, that case failed in the same way, and so did the three others that we tried.

**Wrong guess.** We blamed the processors. But all 90 passed, 14 at once on five processors that were stopped for 40% of the time, 40 ms at a stretch. With stops of 0.7 s every 3 s, three failed.

**Fix.** The steady cases have the machine to themselves, and they and the tests in real time keep their folders in memory. No case changed. A failure is repeated at the end of CI's output.

**Cost.** About three minutes of CI. Those tests no longer meet a real disk's delays there; the cases of slow and full disks make their own.

**What failed.** We tried keeping every processor busy at idle priority, so that the host need not wake it. An idle timer then saw 407 to 699 stalls of over 8 ms in 10 s, against 12 to 71.
