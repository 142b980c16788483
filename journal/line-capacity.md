# Finding a line's capacity

## The problem

Repair sends more when more is lost. On a full line that is a flood: at `f25bca8` a 6 Mbps line was offered 14 Mbps, and 31
beside a download. The usual cure, slowing down at any loss, is wrong here, since long paths lose 30% in bursts at any rate.

All figures are simulated. The design came in `6f9bd33`, and was mended in `69c64e4`, `65d1e2e`, `e405feb`, `b83bc05` and `844b296`.

## The rule

The receiver decides, since only it sees all suppliers on a line together. A line is full when loss comes with a queue, when a queue keeps growing,
or when a loss worse than any burst goes on. Its capacity is then the most that it lately delivered, and the plan divides that among the rungs. If
slowing down does not lessen the loss, the loss was random, and the limit goes. On a line thinner than the feed, the sender leaves out whole groups of pictures.

On `found/flood-6` the line is now offered at most 1.08 times its rate, and half of the frames play.

## How hard to push a download

In a shared queue, each flow gets a part in proportion to what it sends. A feed that holds itself to what it measured
gets that and no more, which is too little when its relay dies and it has to catch up. With a download and a relay's death, over 24 seeds:

| suppliers may send, as a multiple of what the line delivered | 1 | 1.6 | 2.2 | 4 |
| --- | --- | --- | --- | --- |
| frames missed | 67 | 58 | 41 | 11 |

We chose 3, without running it in this trial, and only while a queue stands that the feed did not make. It is a ceiling and not a rate, so the feed takes no more than it needs:
the downloads of `shared-lines` still add up to 231 Mbps. On a line of its own, holding to 0.7, 0.82 or 0.95 of the brim made no difference that we could see, and it is 0.9.
These trials changed one constant each, and were not committed.

## Wrong guesses

- **Blaming the line.** A throttled relay looks just like a thin line. An edge that blamed its line also starved the backup that would have saved it.
  A limit now binds only the path on which it was seen, until another server's packets meet the same queue.
- **Blaming the supplier.** The opposite: the flood that finds a limit made every path look lossy, and the edge went through all its relays.
- **A fixed threshold for a queue.** With 30 ms of jitter, every path seemed queued. The threshold now follows the measured noise.
- **Parity as usual.** On a line of two feeds, the reserve's parity and the rows saved for bad moments filled the line, and caused the loss that they were for.
  A line of under 2.8 feeds gets no reserve.

## Catching up into a queue that TCP keeps full

[crowded-lines.md](crowded-lines.md) has the rule that came after these trials. The audit puts edges behind the kernel's `tbf`, at three feeds with up to 300 ms of queue, and runs real downloads through it.
In steady flow they miss nothing. After a takeover they must fetch half a second of the feed at once, with 300 ms less in which to do it, and on
67 machines they lost up to 84 frames. A trace from the simulator showed 60 to 80% loss, with the main supplier and two backups all sending into the full queue.
It looked like a plain flood, so we tried holding back (`f3e3080`, removed in `a8d9973`; the row for 6 times changed one constant, on slightly later code). Frames missed:

| while another flow holds the queue | takeovers, 80 seeds | a relay's death, 40 seeds | the kernel's TCP, 4 runs of the audit |
| --- | --- | --- | --- |
| **up to 3 times what was delivered** | 571 | **19** | **39** |
| up to 6 times | 410 | 55 | 925 |
| at most 3 feeds | 731 | 26 | 46, with less parity too |
| at most 2.2 feeds | 501 | 50 | 173 |
| backups held to 0.2 feeds | 1,096 | 347 | not run |
| at most 2.2 feeds, and backups held to 0.3 | 355 | 72 | 113 |

The guess was wrong. In a shared queue, what the backups send also wins the feed its share. Nothing beat the rule that we had in more than one column, so it stays.
The row for 6 times is a warning about the model: it was the best but one in simulated takeovers, and by far the worst against the kernel.

Giving parity 45% of a link's headroom, and not 70%, cut the frames missed in 700 `mixed` worlds from 3,906 to 2,830, and doubled them in `found/all-relays`
(26 to 52 in 60 seeds). Against the kernel it made no difference (44 and 39). We left it.

What we would try next is to need less: keep such an edge's reserve in the sources' handover too, so that a takeover leaves it less to fetch.

## What is left

The first half second on an unknown line is still a flood, and a line of about two feeds with a short queue loses frames when a second
fault makes it catch up. Those, policers and heavy jitter are most of the random worlds that break a promise.
