# No coasting

All figures are simulated. A world is *wrong* if it has any breach but `missed`, `slow_recovery` and `flooded`.

**The problem.** A source without the [lease](lease.md) used to *coast*: it signed the next whole picture for as long as its input was unbroken. It could not learn that the holder had restarted or cut to another leg,
which made seven of [a sweep's](sweep-after-the-lease-splits.md) 21 wrong splits.

| option | outcome |
| --- | --- |
| Coasting ([the patch](trials/coasting-while-apart.patch)) | Both sides of a hot split play. 21 of 400 worlds were wrong |
| Coasting until the sources are apart, and fresh votes after that ([the patch](trials/no-coasting-while-apart.patch)) | It closes the seven. By reading, the standby's spares still meet a holder that departs, and every death of a standby holds frames for a round of votes |
| No coasting, and an *overlap* with a fixed end. **Chosen** | Below |

A hot pair has to overlap, or a death would cost frames. The standby signs spares for a term and a half after the last beacon, and goes on as soon as it is elected. The leader plays out its term.
In that time a frame that *departs*, by its time or by a margin in its count, waits for the other's next ballot. If none comes, it is skipped.

## The rules, and what each closed

| rule | worlds that became right | cost |
| --- | --- | --- |
| No coasting, and departures in time are skipped | The seven, 81006021, 81006170 and 5100108. The last two were not traced, and may be chance | In 15 plain `splits`, frames not played went from 3,493 to 7,651, and missed from 5 to 308, with the last two rules too. A stutter just as the standby is lost costs its own pictures |
| A spare needs the next frame to have begun | 31000001 | The last frame before a pause has no spare |
| A successor's count goes above a slate that it replaces | 31500063, by reading | A jump of the sequence |
| A new sender ends the offset, even if its first frames were passed over | 81006018 | None |
| A follower stands in only from 200 ms after it has matched | 59 | That time |
| A cold standby waits 10 s if it has unmerged legs, or frames that cannot show a lag | 81002112 and `lagging-backup-encoder-repeats` | Those 10 s at every site |
| The roll outlasts the takers | A test | With one source dead, a match with other takers stalls, as it did within 30 s |
| A loss that the other source could not mend is a departure | 82001010 and 82001157 | Up to 1.8 s, for a loss just after the sources lose touch |
| A standby that does not lend counts as out of touch | 82001109 | A jump of the sequence at a loss |

The margins could not be deleted. A hot standby that is too far away to lend still signs spares beside a leader's loss, and a successor must still go above what it has not heard of. The wait for sound now ends with the overlap.

With all the rules, 30 small plain `takeover` worlds missed 15 frames, from none, and 3,725 were not played, from 3,493. For 15 `ailing` worlds it was 2, from none, and 1,576, from 1,321.
The 15 are of one world, in which a leader freezes. Which rule cost them was not traced.

## The sweep

It ran once, before the last two rules. The earlier sweep had other seeds.

| kind | seeds | wrong, before and now | missed | not played |
| --- | --- | --- | --- | --- |
| `splits --any-options` | 82000000 to 82000199 | 14; 4 | 11,483 of 910,640 | 122,691 |
| lagging `splits` | 82001000 to 82001199 | 7; 3 | 19,865 of 942,875 | 110,300 |

The three lagging worlds are mended above. Three of the first four were right once the day's mends of inputs had landed, and were not traced.

## What failed, and wrong guesses

- **A restarted source waits out the vote that it may have cast** ([the patch](trials/wait-after-a-restart.patch)). With a whole term, `dark/standby-returns` missed 600 frames, and `controls` was back after 3.6 s.
  A fenced leader under the roll on its disk shows that it has cast none, which mended the first. Relying on a source's vote for only 750 ms was meant for the second, but a brief failure then took two takeovers. It was taken out.
- **A standby with other stamps waits until it has followed the feed for 10 s.** Each cut starts the ledger afresh, so backup encoders that take turns always waited. Three of 45 plain worlds missed 2,008 frames. It was taken out.
- **Taking a new leader for apart** skipped a second half's first 60 frames, since the old leader's ballot came after an edge's.
- **The horizon can move after it has passed**, by a ballot that comes a slower way. Coasting had hidden that, and `dark/cascade-1s` lost a frame.
- **A stale verdict of another encoder** was our first guess for seed 59. Mending it changed nothing there.

## Left

- A feed that no node has ever taken has no roll. An empty roll that the first source wins would close that, but darkens the first match if that source has died, and binds a set whose takers turn out to run 0.4.0. It was not built.
- Leases can overlap after a restart, and a restamping muxer can hide its lag in a standby's first seconds. Both are above.
- Lost sound on raw UDP shows only with the next sound. To close that, no such pair could be hot.
- In 82000171, 21 frames leave 16 ms early, as a new leader on merged legs loses input while the other's is held up. It was not traced.
- With the shorter vote, `takeover` 5300024 with lagging inputs made the RTP sequence jump by over half of its range. The vote probably only changed the draw. It was not traced.

## Held legs

[An independent check](changed-tests-after-coasting.md#found-on-the-way) found two takeovers that left sites apart. Both were traced by prints.

- **`held-leg-parts-sites` is mended.** The old leader's input was held for 481 ms, and the other source took over. While that one waited for its lease, its beacons said that it had not signed those pictures, so the old leader signed them as spares, by their late times.
  A follower now signs no held-up frame while the leader waits for the lease. The world's first 10 s then miss 9 frames, where they missed 17.
- **A wrong guess:** that the old leader had signed them as leader, on a ballot that was cast before the takeover. Waiting for the answer to a later call changed nothing, and was taken out.
- **`late-frames-meet-spares` is open.** The leader waited 249 ms for a loan, and then signed its own frames 90 ms late, though the follower had them on time and signed spares. Why the loan failed was not traced. A leader that has seen any of a loan could skip such frames, which was not tried.
