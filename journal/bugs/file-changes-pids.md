# A file or pipe lost its pace when its PIDs changed

- **Found by** independent checks of the clients: a file played 12 s in 0.01 s, and a pipe (`pipe-changes-pids`) stayed 3.5 s late.
- **Cause.** The clock's PID was given up only after 8 MiB, which were then booked at 8 Mbps.
- **Fix.** It is given up when another PID's PCR has run on for 500 ms, or its DTS for 2 s, and what was held goes by the new clock. Bytes with no stamps at all keep the stream's own rate.
- **Tests.** `ReplaySchedule.FollowsTheClockToAnotherPid` and `KeepsTheRateThroughPaddingWithoutStamps`.
