# Checking signatures by tables

## The problem

libsodium was 41% of an edge's profile with 16 feeds of 8 Mbps, and 56% with 100 feeds of 1 Mbps. An edge checks every frame and every beacon, and must.
Each check by libsodium decodes the key and doubles a point 253 times, though the key is the same for a whole match.

Times are the best of five rounds of 1,000 on a busy Xeon, with a warm cache.

| option | µs a check | verdict |
| --- | --- | --- |
| libsodium | 59 | |
| [One check for several frames](chained-seals.md) | | It costs 17 bytes a frame |
| Checking a batch at once | about 40, calculated | Each signature's own point must still be decoded and multiplied, and frames would wait for each other. Not built |
| [The first trial](trials/verify-by-tables.cpp.txt): digits of 8 bits, and points compared in libdecaf's group | 27, calculated | 1 MB for each key. It also accepted what libsodium refuses |
| **Digits of 5 bits for the key and 8 for the base point, compared as bytes** | 33, calculated from 83 additions at 0.31 and one encoding at 5.9 | Built. 210 kB for each key, and 1 MB once |

**A wrong guess:** that a source has one key. It has one for each feed, so the trial's tables would have taken 163 MB at an edge of 163 feeds.

libdecaf signs more slowly than libsodium, 30 µs against 23, so signing stays as it was. Tables that are read by a secret digit would leak it.

## Why it is safe

The trial was refused since it was an Ed25519 of our own, untested. What is ours is still the choice of table entries and the last comparison. All arithmetic and hashing is libdecaf's or libsodium's, and no secret passes through it.

An edge of 0.4.0 plays beside a new one, and a key is checked by libsodium 63 times before it gets a table. So the two must accept exactly the same signatures, or a dishonest source could make sites differ.

| libsodium refuses | here |
| --- | --- |
| a key of small order, or written in another than the one way | A table is made only for a key that libsodium finds to be of the prime order. Any other stays with libsodium |
| a second half that is not below the group's order | libdecaf's decoding of it fails |
| a first half of small order | With such a key the sum has the prime order or is the neutral point, which is refused |
| a first half that differs from the sum by a point of small order, or in how it is written | The sum is encoded, and the bytes are compared. The trial compared points, and so missed this |

`KeyTableTest` asks both about 2,000 honest signatures by 20 keys, a change of every bit, and what a signer with a free choice of nonce can make of the cases above. No cryptographer has read it.

## What it gained

`bench-cost --input bursty --loss 0.03 --mbps 8 --edges 2 --feeds 16`, once, side by side on five busy cores: an edge took 23.5% of a core against 31.4, and 6 MB more. Source and relay were within 2%.
With one feed the checks are 13% of an edge after the change. Most of the rest is [waking](wakings-and-threads.md).

## An independent reading

An independent check read `key_table.cpp` and gave it 20,000 hostile signatures, on which it agreed with libsodium. It found one hole. `KeyTable::of` leaned on libsodium's test of a point,
which before Debian's 1.0.18-1+deb12u1 passes a key that is the sum of a good one and the point of order two. With that test bypassed, such a key's table took 5,335 of 20,000 signatures that libsodium refuses.
It needs an unpatched host and a dishonest source. The table now tests the key itself: an eighth of it, encoded, must give its bytes again. That replaces libsodium's test.
