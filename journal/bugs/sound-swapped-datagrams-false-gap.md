# A datagram of sound that came twice or out of turn was logged as a lost frame

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-swapped-datagrams-false-gap.py` shows it.

New with 1ec97e1: in a feed of sound alone on raw UDP, a datagram that comes twice or out of order is logged as a lost frame, though every frame plays.

**Promise.** Each frame is either output or logged as a gap (FRAME-5).

**How it shows.** Three times two neighbouring datagrams change places, or with `twice` one comes twice. Every lump plays, and the edge logs 3 gaps as "damaged before the source". With 3 or 4% of datagrams so treated, 20 s of AAC or of two MP2 tracks logged 5 to 8.

**Cause,** by reading. `LumpCheck::judge` says `kSomeLost` when a lump is not of its stated length and either the next starts at another count or `packets_due <= 0`, so also when it has too many packets. `SoundCount::add_cut` then counts at least one, though the PCR made its usual step.

**How often.** 2 of 2, 1 of 1 with `twice`, and 6 of 6 random runs at a variable rate. The control passes. The last release logs no gap in any of them.

**Fix.** The cause was as reported. When a lump's second datagram overtakes its first, counts and lengths look just as if the first were lost, so only time can tell.
Unless the transport tells of a hole, a spoilt lump now counts only if the PCR's step has room for two of the stream's shortest frames.

**Test.** `Lumps.ADatagramThatComesTwiceOrOutOfTurnIsNoFrame` fails without it. The script logs no gap.

**Simulated,** on eleven ffmpeg streams as raw UDP, with 2,200 trials of each fault. Repeated datagrams that logged a false gap fell from 762 to 75, and swapped ones from 1,522 to 688.
In the four steady streams of one track of AAC, MP2 or AC-3 in large lumps, they fell from 406 to 0 and from 542 to 7.

**Cost.** None was measured: the totals for 6,600 real losses of 1, 3 or 9 datagrams are as before.

**Left.** The rest are mostly at a constant rate, with small lumps or with two tracks, and some are where the sound falls quiet. They are not traced, nor compared with the last release. By reading, most are two PCRs that change places.
