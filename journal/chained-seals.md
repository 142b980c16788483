# One check of a signature for several frames

## The problem

With 16 feeds, Ed25519 was 35% of a relay's profile and 21% of an edge's: one check of about 42 µs for each frame.

| option | verdict |
| --- | --- |
| Go by the seal's `previous`, which is there already | It has 64 bits, and covers only the bytes, not the times or numbers. Not built |
| Sign only some frames | The source would gain too, but a node that is short of time would have to wait for a later frame. Not built |
| Sign every frame, and put a hash of the last seal in each | Tried. Each node decides by its own slack. It adds about 17 bytes to a frame, and only at latencies over 750 ms |

## The rule

A whole frame waits up to 100 ms for its check, and the newest signature then proves all before it. A frame that is repaired later is proved by the one after it.
Nothing reaches playout unproved. A frame waits only while a verified one before it is over 750 ms from its deadline, since its own time may be a lie.
Nothing waits at a source, with two epochs or spares in hand, or in a stream that has met a forgery. A waiting frame counts as whole for backups, which would otherwise be asked for it.

The hash covers the signature too. Otherwise a forger could alter only that, a relay would pass the frame as proved, and its child would blame the relay.

The same change moves a frame's bytes where they were copied. That was not timed by itself.

## Measured

`bench-cost --input bursty --loss 0.03 --edges 1 --feeds 16 --seconds 6`, old and new in turn on a shared machine, in % of a core:

| | source | relay | edge |
| --- | --- | --- | --- |
| before | 39.7, 33.6, 30.1 | 21.2, 17.9, 16.3 | 28.6, 24.2, 21.9 |
| after | 39.6, 33.5, 33.7 | 17.6, 14.8, 15.1 | 24.6, 20.1, 21.2 |

A relay gains 7 to 17%, and an edge 3 to 17%. That is less than the 29% calculated for a relay, and no new profile was taken. The first run before missed one frame, and the others none.

## Why it is not in the product

With it, `FeedsTest.ANewTableOfRightsReachesAnEdgeThatHasNoneInFewCopies` fails: 88 more bytes of a feed reach an edge over 3 s after its right has ended. That was not traced.
The other 1,174 tests that were run passed, but no random worlds were swept. The code is [a patch](trials/chained-seals.patch).
