# Limits that were not there

All figures are simulated.

## The problem

After hosts came to measure their uplinks ([uplink.md](uplink.md)), `worlds mixed` 9500001 to 9500200 missed 2,118 frames, where `e880e01e` misses 378. Five worlds held 1,650 of them,
and the four that we traced had no short uplink at all. A limit that is missed floods a line for a moment. A false one starves every edge below it.

| seed | missed | what the meter took for a full line | why that lasted |
| --- | --- | --- | --- |
| 9500006 | 737 | A dropout of 110 ms. It lies in five overlapping spans, which passed for heavy loss that goes on | It ignored the next reports, in which 40 Mbps had passed a limit of 9 |
| 9500092 | 396 | Loss in 29 ms of jitter, on a source's little used second line | The first line then failed, and all relays came to the second |
| 9500126 | 290 | One relay's path dropped large packets. On a host with two lines, one relay's word was enough | Relays were told that the line carries 48 kbps, and ordered no more. So nothing was held back, and no trial was made |
| 9500111 | 113 | A relay's line of 170 Mbps, shared with TCP, was taken for one of 20 | A stale limit no longer paced, but still set each child's share, and so left out pictures |

## The rules

| rule | missed afterwards |
| --- | --- |
| Loss alone counts only if the newest half of the span has it too. What left before a cut puts it to the test, since a line that has just overflowed has nothing saved up. A stale limit sends newcomers elsewhere, and rations nobody. A child goes by a server's thin line only while it has another way to that server. These were not tried apart | 0, 0, 182, 0 |
| One server's word is passed on, so that it can split the feed, but paces nobody until it has held for 1.5 s | 0 in all four, and 464 in the 200 worlds |

**A wrong guess:** that the edges' meters were at fault. Worlds that lose frames at one thin edge lose about as many with `e880e01e`.

## A thin leader that kept the lead

In `either-source`, seed 9003, a leader on a line of 0.75 feeds kept the lead for all 8 s, and edges lived on late spares. The standby waits for 3 s after any relay has had the leader's stream whole, so that
a short uplink can settle. But such a leader gets some groups of pictures through whole, and each began the wait again. A relay now counts only once it has had few holes for 2.5 s.
The first 38 s of that seed then missed none, from 173, though two lines are still flooded. Other changes had altered the run too, so this does not show the rule's own gain.

**The first form of that rule was harmful.** A new leader starts with a backlog, so no relay counted as fed, and in `worlds feeds` 5 the lead changed twice a second with no fault at all. Each epoch now starts with a clean record.

## Whose word measures a line

| tried | result |
| --- | --- |
| One server's word never paces | `found/thin-server-lines` flooded in 1 of 4 seeds. It now paces once the same rate has recurred after 1.5 s |
| A span is judged once the takers of 40% of its packets have reported, and not half of the children. Guests are served last, and made a line of 17 Mbps read as 9 | Two near edges could then close a span with too few voices for any limit, and `feeds` 9500002 flooded at 1.37. A span now waits for four voices too |
| At a cut's end, read all the time before it again | It takes in time before the sag: 47 Mbps for a line of 22. Only the span that gave the rate is now read again |
| Two edges or one relay may wear a limit down by 2% a step | `feeds` 9500001 had stayed at 15 Mbps on a line of 6.7, once most children had left. With the two rows above, 14 hard worlds missed 1,956 frames, from 5,760 |

## Where it stands

With the changes of [backlog.md](backlog.md) and [clumps.md](clumps.md) too, on seeds that no trial had used.

| | kept every promise | missed per million | at `ec583051`, on other seeds |
| --- | --- | --- | --- |
| `mixed` 9600001 to 9600200 | 185 | 64 | 90%; 339 |
| `takeover` 9600001 to 9600100 | 88 | 755 | 87%; 636 |
| `feeds` 9600001 to 9600030 | 20 | 22,989 | 57%; 8,996 |

So `takeover` is not mended. Three worlds hold three quarters of its loss: 9600056, 9600077 and 9600017 missed 544, 512 and 136. Before this work they missed 280, 512 and 153, and with `e880e01e` 241, 512 and 0.
`feeds` 9600005 missed 9,173, from 7,529, and `feeds` 3 missed 4,992, from 3,699.
Shortened to two seeds and a few edges, `tournament`, `tight`, `two-lines` and `shared-lines` missed nothing. One seed of `tight` took two points more wire, and the others at most 0.2.

An edge's limit can be false too. After a sag in which its line was always full, it cannot tell wider gaps from a bucket's, and waits for a trial. The trial waits until the overdraft is repaid, and fails if the
supplier is full or leaves out pictures (`feeds` 9500031). A first trial at once, when the gaps widen, is the next thing to try.
