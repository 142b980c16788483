# An independent check of the whole tournament

## The problem

The audit had two feeds, no takers and no languages, and nobody but their author had tried HLS cues or renditions. This check wrote none of the product.
It added [`tests/audit/tournament`](../tests/audit/README.md#a-tournament), and ran both audits on six cores of a busy machine.

## Finds

| find | how bad | state |
| --- | --- | --- |
| If languages swap PIDs inside a segment, its renditions have the other language to its end, since `sound_alone` filters a whole segment by one PID | up to a segment | A rendition is now silent from a PMT that gives its PID away. Open, by reading, for the first track, which is in the feed's own segments, and for a PMT that HLS replaces by the opening's |
| In the first 2 s of a split, the sides dated one segment 1 ms apart, and so its cue | a strict player that changes edge may drop that cue | open |
| 120 ms after its first link, a restarted hub logged `clock_unsteady`. Its other feed locked at once on the same oscillator. From reading only: `RateWatch` can count two moves in its first few exchanges, before it knows the jitter, and with one path one objector is enough | 10 s dark, once | open |
| An edge logged `playing from frame 1126` as a timed right began, and its outputs got nothing until 1146. The bill was right | a false line in the log | mended |
| With an unpatched libsodium, [a key's table](signatures-by-tables.md#an-independent-reading) could accept what libsodium refuses | it needs a dishonest source | mended |
| Two sources with their own encoders both restarted. The one that led first had seen no keyframe air, and so paused for 10 s, though both stated their delays | 11 s dark | open: `restarted-pair-with-two-encoders-pauses` |
| After that silence of 14 s, the RTP sequence leapt by 40,219, which reads as a step back | a strict receiver drops the stream | mended: it goes in steps after a silence of up to 30 s |
| The lead changed three times in a second while the machine stalled, and the encoder was held up for 112 ms as it sent one picture. Two edges played that picture 134 ms before the others. The guess is that each source signed it at its own time | one frame, once | open, not traced |
| An encoder on SRT stopped inside a picture for 3.8 s and kept its stamps, and the set split meanwhile. Five edges logged the whole pause as 237 frames that were `not received in time` | a false gap, once | open, not traced |

The open finds without a case depend on a stall or on the rounding of a millisecond, and no script could show them reliably.

## The first pass

All runs are here, in order. `166fbaf2` is the program as the check began, and the others have some of the mends. Feeds are of 8 Mbps unless a rate is given.
"Stalls" are the missed frames that the edge put down to its host. No run had a wrong byte of video, a repeat, disorder, a frame without a right, a lost entry of the log, or a crash.

| run | program | missed of owed; stalls | what broke |
| --- | --- | --- | --- |
| two feeds, seed 1101 | `166fbaf2` | 1,048 of 549,406; 67 | The false `playing`. `apply` refused after a grant, so three edges never got their RTP outputs. Five faults of a source cost 14 to 29 frames. One frame was late in a stall. One edge did not name a path that dropped large packets, and left it as having `no room` |
| `damaged`, seed 1, 4 feeds | `166fbaf2` | 0 of 44,100 | Nothing. The check at first objected to a flagged packet that was passed on beside a whole picture, which the manual allows |
| `first-split`, four times, with relays, 1 and 2 Mbps | `166fbaf2` | 0 of 21,804 | Nothing |
| `faults`, seed 1 | `166fbaf2` | 433 of 205,758; 0 | Renditions after each swap. Two cues' dates. A taker whose answers were lost was billed 845 missed frames, and lacked at most 827. Every miss was at the site on TCP, which then had only one relay |
| `pile-up`, seed 2 | `166fbaf2` | 131 of 23,842; 0 | Renditions. Such a taker was billed 595 for at most 436. `clock_unsteady`. The other misses were on TCP |
| `first-split`, no relays, 1 Mbps | `166fbaf2` | 0 of 5,565 | Sites aired two encoders for 1,654 pictures, which was a known issue |
| `upgrade` from 0.4.0, 6 feeds, beside the next run | `166fbaf2` | 75 of 70,967; 75 | Nothing else |
| `damaged`, seed 2, 4 feeds | `166fbaf2` | 95 of 44,100; 95 | Nothing else |
| chaos, seed 1102, SRT in | `166fbaf2` | 9,949 of 34,372; 3,964 | The six cores were overrun, with 625 stalls of up to 65 ms. The skew of 134 ms, and eight frames 11 to 17 ms off. Delays, RTP stamps, HLS frames and the wall were wrong too, and were not traced |
| `first-split`, no relays, 1 Mbps | `e1251d79` | 0 of 5,559 | Nothing |
| `faults`, seed 3 | `e1251d79` | 42 of 193,249; 42 | Nothing. From here on, the site on TCP is counted apart: 320 of 10,630 |
| `pile-up`, seed 4 | `e1251d79` | 0 of 27,379 | Two cues' dates. On TCP, 32 of 1,481 |
| two encoders, seed 1103, 4 Mbps | `e1251d79` | 6,145 of 262,353; 0 | The pause of 10 s, and the RTP step. An edge that lost its disk behind a download took 9.5 s |
| `pile-up`, seed 5, 12 feeds | `e1251d79` | 4 of 50,921; 4 | Nothing. On TCP, 16 of 2,167 |
| `faults`, seed 6 | `2aec904e` | 100 of 187,279; 8 | One cue's date. A relay's line sagged, and two edges lost 37 and 54 frames. On TCP, 72 of 10,787 |
| `upgrade` from 0.4.0, seed 2, 6 feeds | `2aec904e` | 0 of 57,125 | Nothing |
| chaos, seed 1104, SRT in, 4 Mbps | `2aec904e` | 0 of 36,474 | The false gap. In 4 s of stalls of up to 88 ms, 27 frames left late at all sites alike, and viewers lacked some |
| two encoders, seed 1103 again | `331693ad` | 6,217 of 262,695; 25 | The pause. RTP now goes forward in two jumps. The audit still objects to the second, and to the stamp's shift at that cut; the manual allows both |
| live H.264, seed 1105, 4 Mbps | `4eb53047` | 268 of 214,244; 21 | A starved leader cost one edge 31 frames, and a split's end another 55. One HLS part had two names, probably as the manual allows for raw UDP. Viewers lacked frames in stalls |

A throwaway script also gave four sets 436 random steps: `grant`, `withdraw`, `apply` of a plan with one right changed, and a host's loss of its disk.
After each, the decoders that played were those that a model of [rights over the plan](../docs/feeds.md#rights-over-the-plan) named.

## The second pass

`tests/audit/all FOLDER 1201` ran once on `12c30db0`, and took 25 minutes. [The results](../docs/results.md#the-audit-from-outside) have each run. The lease of a feed that nobody has taken held with relays and without.
Takers whose answers were lost were billed rightly in `faults`, and no `apply` changed a right that a command had given or taken.

These came after the code was frozen, and so have no case.

- In `pile-up` one hub of a taker was frozen for 4 s and then restarted, while its other hub was dead. The taker lacked 264 frames there. Its statement lists one gap of 199 frames, and inside that span 134 more, all as `this host woke too late`. A freeze of a lone hub, with or without a restart or a choice of languages, was billed rightly by this program and by `166fbaf2`. So it takes more. It was [traced and mended](statements.md#a-freeze-counted-twice) afterwards.
- In chaos, about 45 frames fell due within 25 ms, and twelve writes at several edges were up to 9.1 ms late. No edge that was looked at logged `late`, and the audit's timers saw no stall.
- The wall's false alarm, the report's five frames, `/health` and the jump in the RTP sequence were not traced.

## Can the new checks fail?

One record was falsified in 15 ways, and each was caught: a picture, lost sound, a repeat, a language, an early frame, an RTP number, a right, lost frames, a bill,
a cue's date, kind, absence and early end, a playlist's quoting, and a short rendition.

## Wrong guesses

- The first `first-split` had relays, and passed four times on a program with the bug. Two starting orders and grants by command changed nothing. Without relays it failed at once.
- Reading `key_table.cpp` suggested that a key with a part of order two would get a table. It got none, since this machine's libsodium is patched. The hole showed only with that test taken out.
- Six cores seemed enough for the chaos audit at 8 Mbps. They are not, so `tests/audit/all` runs it at 4.

## Changed tests that it read

| test | verdict |
| --- | --- |
| the lab's checker ends a lead at `started` | Sound if the upgrade succeeds. After one that fails, it would miss two leaders; no scenario has that |
| `taker-without-an-edge` | Stricter |
| `deaf-receiver-counts-as-played` | It had lost its lower bound on frames played, and its proof that the decoder lacked any. Both are back |
