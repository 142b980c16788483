# granted-feed-stays-closed

**Found** by an independent check of leads from a reading of the code, on real processes.

**How it showed.** Oslo plays one feed, and is granted a second, which its file has sealed. For the 3 s around that grant its file cannot be read, as
while it is being replaced. Then it is back, unchanged. Right outcome: the grant said `Done`, and the edge opens a granted feed by itself, so the
second decoder plays within 30 s. With the argument `control`, the file is away for 3 s just before the grant.

**Cause.** The pass was marked as learned before the reload that opens the feed, and a reload that failed was never repeated. The edge showed no
trouble.

**Fix.** The host compares what it holds with what runs at every chore, and reloads once a second until they agree. Meanwhile its status and `apply`
give the reason, which is logged once.

**Cost.** While it tries, an edit of the host's own file takes effect with no reload. Each reading of a disk that hangs keeps a thread, so the host
stops at 16 and leaves the other 16 to its operator.

`PlanFollowerTest.AStoredPlanThatCannotBeReadAtFirstIsTakenUpLater` and `tests/cases/leads/granted-feed-stays-closed.py` show it.
