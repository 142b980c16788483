# Work on the log leaves the feeds' turn

## The problem

A server drafted, checked and took each entry of the log in the thread that carries its feeds. That work grows with the plan and with the log, and the watchdog ends a turn after 1.7 s.
Independent checks ended every server that way with 450 sites and 64 matches, and kept an emptied source down for good after sixty sales.

Making the work proportional to the change ([one bug](bugs/new-rights-end-every-server.md)) was enough for those checks to pass. But every edge's view is hashed into each entry, and an emptied server has to check every signature, so some work will always grow.

## Options

Only the last was built. The others lost on paper.

| option | why not |
| --- | --- |
| A longer limit for the watchdog | The feeds would still stand, and a stuck node would be found later |
| A bounded number of entries in each turn | One entry is too much at 10,000 sites. A server would also obey each earlier state of the rights on its way |
| The whole replica on a thread of its own | It shares the links, the courier and the gossip with the feeds, and the simulator would not run what the program does |
| A coroutine that waits in the middle of a step | Peers and times that a step holds would go stale, unseen by any test |
| **Pure work aside, and the replica waits meanwhile** | chosen |

## The design

- A `DecisionLog` costs nothing to copy, so work owns its input, and nothing waits for it at a stop.
- `Revision::with` makes the next log and all that follows from it. Until it is back, letters and requests wait in order. So the vote's reasoning is as it was with a thread that blocks, while feeds, gossip and edges' views go on.
- Drafts, checks of a proposed entry, views, long letters, warnings of an end and the packing of the stored log go aside too. An entry is worked out once for its draft, its vote and its taking.
- The core has no threads. With no runner the work is done at once, as in the simulator. The random tests of operators and keepers also run with work that takes up to 500 ms of virtual time.
- A command reads the log in pages of 4 MB.

## A start checks nothing again

The stored log now holds, beside each entry, the edits that the rules added to it. A start applies those, and checks no signature. That is smaller than a snapshot of the facts, and it also gives the traces that a source's history needs.
It is one more field, so 0.5.0 reads the file, and a file of 0.5.0 is checked once in full. Whoever can write the state folder could already replace the voting key, and other nodes still check all that this one sends.

## What it costs

Work at normal priority waits for a processor that real-time threads fill. A change then comes later, where it used to cost frames.

`plan-bench`, simulated at 10,000 sites, one run each on a busy machine. It now charges the work aside to the change, where before all work took no simulated time.

| change | in force after, 0.5.0 | now | the median relay's feeds wait, 0.5.0 | now |
| --- | --- | --- | --- | --- |
| a grant | 2.0 s | 3.2 s | 300 ms | 16 ms |
| a plan for 1,000 hosts | 4.5 s | 5.7 s | 350 ms | 19 ms |
| a plan for every host | 12.8 s | 16.4 s | 200 ms | 15 ms |

On real processes, with 10,000 sites and 1,000 matches in the plan, a grant, an `extend`, a refused reload and a forced file each cost a playing site no frame. A source's restart cost 21, and with an empty disk 29.

## What went wrong

At first the plan for 1,000 hosts took 10.3 s. Each of 49 servers' news of the long change went to the worker, and the change itself waited behind them. Such news now costs no work.

## Left

- **Each change still stores the whole log**, though on another thread: 1.7 s for a command with a file of 64 MB. Appending needs a second file, which 0.5.0 would not see after a host had gone back to it. It would then have lost confirmed entries.
- A command with a key still checks the whole log: 11 s at that size.
- An emptied source waits for entries that have begun to be checked, but only 1.5 s for ones that are still on their way. It then leads by its own file until they have come.
