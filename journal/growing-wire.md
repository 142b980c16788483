# A wire that can grow

Nodes of two wire versions refused each other, so every upgrade stopped all sites at once. That cannot be arranged with hundreds of other
companies. `codec.h` claimed that fields could be appended. An independent check tried it, and it held in one case of four: an old reader
took a longer message, but a new reader refused an old one, a list of grown structures was read as wrong values with no error, and a grown
signed structure failed its check, because the body was encoded again to verify it.

## The encoding

| option | verdict |
| --- | --- |
| Keep the fixed layout, and put a length before each structure | Not built. It would cost one byte a structure, so version 3's figures below are its floor. But it is one more private format, and it cannot tell a field of the wrong type from a right one |
| **Protocol Buffers by protozero, with numbers from the order of `fields()`** | Taken. A published format on a header-only library, with no schema compiler. No structure had to change |
| libprotobuf with `.proto` files | Not built. Every structure would exist twice, with a conversion between them |

The rule was to prefer the library if it cost under half a point of wire. `tournament` for 20 s, one seed, simulated:

| feed | wire, version 3 | with protozero | cost |
| --- | --- | --- | --- |
| 8 Mbps | 1.199 | 1.201 | 0.2 points |
| 1 Mbps | 1.433 | 1.461 | 2.8 points |
| 0.3 Mbps | 2.054 | 2.088 | 3.4 points |

So it passes for the feeds that the product is for, and thin feeds at 60 frames a second pay more than that. I had expected the tags on control
messages to be the cost, but those nearly cancel, because zeros are left out:

| mean bytes at 8 Mbps | order | probe | offer | clock probe | clock report | status report |
| --- | --- | --- | --- | --- | --- | --- |
| version 3 | 62 | 65 | 323 | 48 | 518 | 515 |
| protozero | 71 | 41 | 300 | 55 | 585 | 390 |

The cost is in the frame's seal, which grew by about 40 bytes, going by the bytes of data sent. Version 3 squeezed the seal's zero bytes out by a
mask of its own, which is now deleted. Sending the seal's counts as differences from the epoch's start would win some back, and was not tried.

## What a missing field means

It reads as zero or empty, and not as the member's initializer. Leaving out values that equal the initializer would have saved a few more bytes, but
then editing an initializer would silently change the wire.

Protocol Buffers alone cannot tell a message that was cut between two fields from a shorter one, so every body has a length. That also lets
padding and routed messages follow it. Fields must come in rising order and only once, which is stricter than the format, so that bytes have one reading.

## Sizes now depend on values

Every budget that counted bytes had to be gone through. Three no longer fitted at their worst:

- A relay's hello with 64 feeds and 64 reachable ones came to about 1,340 bytes. The reach is now a message of its own.
- The dates of 64 feeds came to 1,280. They are split over messages.
- A clock report with 16 links can pass the routed limit. It drops its last links, and keeps at least 13. The largest in `tournament` is 694 of 826 bytes.

The first packet of a handshake is padded to 560 bytes, from 430, so that the answer can grow without becoming larger than the request.

## Testing it

The product holds no code for the test. `FieldWriter::finish` is an empty function, and `lab/releases` has the linker replace it with one that
appends a field to every structure. The simulator switches that by node, and `lockstep-later` is the real program built that way.

The new fuzz target found a fault of mine at once, which 1,900 tests had passed: an optional list that was present but empty vanished, so a node
was never told that its roster of clock peers had become empty.

Other sizes give simulated packets other fates. One world that had kept its RTP numbers apart, `takeover` 5300024 on real lines, now showed the
open bug that its twin on plain lines already had. Later changes reshuffled it again and it passes, but the cause is not mended.
