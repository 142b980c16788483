# takers-page-ignores-srt-listen

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** A hub has one address for the set, and listens for takers on another, by `srt_listen`. The taker's page gives the first, where nothing listens.
Right outcome: a receiver that calls the URL on its page gets the feed, or `plan` refuses or warns. With `control` both addresses are the same.

**Cause,** by reading. `PlanTakers::note_served` gives the hub's `address`, whatever `srt_listen` says.

`tests/cases/connectors/takers-page-ignores-srt-listen.py` shows it.
