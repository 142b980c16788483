# Coming back within two seconds

## The problem

At `90a684c`, 142 of 10,000 `mixed` random worlds and 52 `takeover` ones had an edge that was not playing 2 s after it was
connected again. All figures here are simulated. By the fault that had just ended:

| fault | worlds |
| --- | --- |
| a source restarted | 111 |
| an edge restarted | 32 |
| a cut, a pause or a lost input | 51 |

We expected handshakes and their retries to take the time. We logged each step in 54 of the source's restarts, and they did not:
the first link was usually up in 0.1 s, and the record there in 0.25 s. Two other things took it.

**The source waited for its clock to lock**, commonly 1 to 2 s, and at worst until it gave up at 3 s. Jitter of 20 to 30 ms
keeps packets in order, so on a path full of probes and orders hardly a clock probe meets its floor. A download that began while
the source was down is a queue at rest, which looks like an offset.

**Edges chased the deadline.** The head start held only for a node's first order. After a break it asked for the whole backlog,
whose frames had no time for a repair and held up the next ones. Edges played at 1.3 s and then lost runs of frames until 2.1 s.

## What we chose

1. **A restarted source takes the time from its encoder.** Its last signed beacon ties the encoder's stamps to feed time, and the
   encoder has run on. The neighbours only have to allow that reading, which takes one exchange. If they do not, as when the encoder
   has restarted too, it waits for a lock as before. A source's error moves all sites alike, so it is no skew, provided that nobody
   follows it. So a source on a guess now tells its neighbours that it is rough, and its solver no longer anchors on it.
2. **A node that has run dry leaves time for one round of repair**, but gives up no more for that than the break has cost.
3. **Nodes show a source their record and their sums as soon as they are linked**, which saves it a round trip on each.
4. An edge that has never had a frame does not count as a second one to wait for. With no relay, an edge that restarts with the
   source was back in 4.7 to 5.5 s, and now is in 2.7 to 3.5 s (8 seeds).

## The options

A change reshuffles every later draw, so worlds that were picked for failing flatter any change. We also made 240 small worlds from
seeds 110001 and up, with their lines and downloads kept, and one outage of the source of 0.3 to 3 s. These were built on
`128e34e` or just before, and were not committed one by one.

| | 120 restarts: slow | missed | 120 cuts and pauses: slow | missed | mean recovery, ms | played |
| --- | --- | --- | --- | --- | --- | --- |
| before | 6 | 574 | 1 | 242 | 678 | 576,005 |
| the encoder's time, and the record shown | 3 | 202 | 0 | 264 | 681 | 576,348 |
| and a round of repair at once | 2 | 232 | 0 | 267 | 581 | 578,476 |
| the round, limited by the break's cost | 2 | 198 | 0 | 206 | 601 | 578,756 |
| half a round, so limited | 1 | 286 | 0 | 214 | 586 | 579,522 |
| a round, so limited, and the sums shown (kept) | 0 | 83 | 0 | 237 | 607 | 580,584 |

Tried on the failing worlds only:

- **The source starts 750 ms from the deadline, not 350.** Of 22 worlds, 6 stayed slow instead of 13. But near edges lose 400 ms that
  they could have played, and it does nothing for a cut or a pause.
- **A flat head start of 700 ms after a break.** As few slow worlds (5 of 28, against 5 and 4), and 6% more frames not played.
- **The source on a guess follows its neighbours' first agreement**, as it used to. The stamps were better: in `mixed` 108284 the
  neighbours moved it by 12 ms and then back, and frames left early and late. It now waits for its own solution.
- The host's date would tell the time as well, but not after a reboot with a wrong one, which the lab's restart is.

## What it costs, and what is left

On a far path with room to spare, the backlog did arrive in time. After a cut of 2 s at a round trip of 340 ms, such an edge is now back
in 0.93 s instead of 0.63.

On `found/line-12-blip-small` at `10f4836`, the second rule lets the worst edge play 49 more frames on average, but 88 of 100 seeds keep
every promise, against 94 with the rule taken out. Six are slow either way, and 171 frames are missed instead of 54. We have not found why.

An encoder whose stamps stray from its arrivals can put the source off by as much as the neighbours allow, until its first solution a few
seconds later. That is a few ms on calm paths, the queue's length behind a download, and never over 300 ms.

A restarted edge still needs a lock, since its error is skew. In heavy jitter or behind a queue that can take over 2 s. With only far
edges, a restarted source also waits for each to agree on the controls, which protects rights and was left alone.

## An edge that restarts behind an upload

A whole match on real machines had such edges back in 2.14 to 2.28 s. Their clocks lock by the inward direction, which must be seen
clear for 0.7 s. Printing each packet's height above its floor showed 40 to 110 ms there for a second: the edge's own catching up.
And a rough clock lies midway in the queue, 120 ms ahead, so playout threw away frames that were still to come. It now keeps them
200 ms longer while unlocked, and the edge asks for a gentle pace while its clock waits behind a long queue. With the first of those in
every row:

| pace of catching up | 60 restarts behind 300 ms of upload: over 2 s | median, s | 120 small worlds with restarts of edges: slow | missed |
| --- | --- | --- | --- | --- |
| full | 30 | 2.01 | 5 | 165 |
| 1.3 feeds until locked | 9 | 1.67 | 6 | 626 |
| 1.15 feeds until locked | 5 | 1.67 | 6 | 533 |
| 1.15 feeds, only behind a queue of 100 ms (kept) | 5 | 1.65 | 6 | 325 |

Of the 160 more that are missed, 150 are in one world whose line is full both ways, where an edge waits by design. 1.8 feeds did not
help. The slowest of the 60 still takes 2.96 s.

## A first solution that moved a rebooted source

`source-reboots-behind-upload` failed in 1 of 26 runs on a busy machine, with every site 36 ms late for a second. The source had taken its time from its encoder,
and its neighbours had borne that out. Its first solution then stepped it by 36 ms, and the second stepped it back. We did not catch which link misled that solution.
Two independent witnesses now outweigh a solution, which may slew such a leader but not step it. A failure this rare needs hundreds of runs to show a mend, so only a unit test does.
