# A feed that is off air raises critical alerts while its encoder sends a slate (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/alerts-between-matches.py` shows it, as an expected failure.

**Promise.** STATUS-10, docs/status.md and the head of alerts.yml: "A feed that is off air raises none, except of expiring keys". NEW-8: between its matches a feed is off air.

**How it shows.** Real Prometheus with the shipped rules, ten hours before the feed's match. The encoder runs, and one site is switched off. `LockstepSiteDark` (critical) and `LockstepNodeTrouble` fire.
The second needs no fault at all: it is the source's "off-air is in force while the feed plays ... run `lockstep on-air`", although nobody ran `off-air`.

**Cause.** The rules know off air only by `lockstep_state{state="off_air"}`, which a source has only while it has no input (src/core/source/publisher.cpp:290). `lockstep_delivery_on_air` is `has_input`
(src/app/ops/metrics.cpp). The trouble at src/core/node/troubles.cpp:103 does not tell a forgotten control from the plan's schedule.

**How often.** Every time (2 of 2). `control` stops the encoder too, and passes.
