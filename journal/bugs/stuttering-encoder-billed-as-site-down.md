# A stuttering encoder's pauses were billed as unrecorded

**Found** by an independent check, whose report follows. `tests/cases/account/stuttering-encoder-billed-as-site-down.py` shows it.

Pauses of a stuttering encoder are billed to every site as "unrecorded" (site down), and leave gaps, spoiled_seconds and no_input_seconds at 0.

**Promise.** docs/operations.md, After the match: "A time with no input is a gap of 0 frames (no_input_seconds)"; unrecorded means that the site was down or its record lost.

**Shows.** default settings, no host fault. Three or more pauses, each under 1.5 s, with under 0.25 s of pictures between them and over 2 s in all. It is the same whether
the encoder makes no pictures meanwhile or holds them back and sends them in a burst (then the site played every frame and is still charged). Script: 4.5 s unrecorded, 0 gaps, 0 s spoiled.
The wall gives the same unrecorded time. Lost packets (counters jump) are counted rightly.

**Cause**, from reading. src/core/telemetry/account.cpp, parts_of(): `disproved(joined(breaks, kSeam), on_air_by_sources_)`. The edge's separate breaks are joined across
250 ms seams and so exceed kUnseenPause (2 s), while the source takes each pause under 1.5 s for time on air (air_log.cpp, kLongestPause). The constructor treats no_input_ alike.

**How often.** 11 of 12 such spells in two runs (one and two sources), and the script each time.

**Fix.** Only the pieces of one pause are joined before it is set against the sources' time on air.

**Test.** `AsRunTest.ShortPausesInARowAreATimeWithNoInputAndNotUnrecorded`.
