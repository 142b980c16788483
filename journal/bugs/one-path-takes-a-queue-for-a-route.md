# In heavy jitter, one path took a queue for a route

**Found** when [another mend](poor-links-split-a-clock.md) reshuffled `FeedClockTest.AShortQueueInHeavyJitterIsNotTakenForARoute`. Its one seed had passed by luck: with the older code,
4 of 16 seeds lock 21 to 29 ms wrong. An edge with 20 ms of jitter reboots behind a new queue that swings by 60 ms.

**Causes.** Twice the remembered jitter was taken to prove a new route, but paths remembered 6 to 12 ms of a true 20. And each of nine paths judges again at every probe, while the parent's path alone is enough to lock by.

| seeds 1 to 48, each for 75 s (simulated) | locked wrong |
| --- | --- |
| A delay that moves by over 20 ms may hold a queue, whatever the jitter was | 4 |
| A guessed route counts only once half of the paths have made that guess | 2 |
| **Both** | 0 |

**Cost.** An edge that reboots onto a longer route locks with its median path, and not with its first. If that route has over 20 ms of mean jitter, it waits for as long as that lasts.
