# thin-rist-receivers-use-up-anothers-repairs

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** Five ristreceivers call one RIST listener of an edge. The first has a good line that loses 3%. The others' lines sag to half of the feed's rate,
and they ask for all that they lack. All draw on one allowance for repair, so the first one's requests go unanswered too, and it gets broken frames.
Right outcome: the first receiver gets every frame. With `control` the others' lines stay whole.

**Cause,** by reading. One allowance in `SentFlow::repair` serves all who ask.

`tests/cases/connectors/thin-rist-receivers-use-up-anothers-repairs.py` shows it.
