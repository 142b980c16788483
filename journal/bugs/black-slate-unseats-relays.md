# Black and silence make edges leave sound suppliers

**Found** by an independent check, whose report follows. `tests/cases/lines/black-slate-unseats-relays.py` shows it.

While the encoder sends black and silence, every edge leaves its sound supplier about once a second, warns that "it brings too little of the feed", and with one relay half of them sit on the source (97e32fb).

Promise: a true log (docs/status.md); B9 and NET-6 (the source's load does not grow with the edges). No frame was lost in my runs, kick-off included, and the wall stayed green.

How it shows: x264 black at 50 or 60 pictures a second, no fault. 6 edges move 79 to 123 times in 20 s. With 12 edges and one relay, 6 were the source's children at kick-off; with two relays they go to and fro between those.

Cause (from reading): Choice::brings_too_little (core/pull/choice.cpp:141) compares *packets* that the main supplier brought (Arrivals::count) with *symbols* stored. Tiny frames are packed several to a packet (core/feed/packing.h), so a supplier that brings everything counts as under half.

How often: 3 of 3 runs, and 6 of 6 others (file, pipe, UDP and SRT inputs). Control (a test pattern): 0 moves, 4 of 4. Load 40 to 118 on 32 cores.

**Fix.** A supplier is credited with the symbols that it brings, which is what the stream counts.

**Test.** `Slate.ASupplierThatBringsAllOfATinyFeedIsKept`, which fails without the fix. Its first version kept the test stream's sound, whose frames are too large to share a packet, and passed.

**Cost.** None: a packet counts as at least one symbol, as before.
