# A feed that is off air raises critical alerts while its encoder sends a slate

**Found** by an independent check, whose report follows. `tests/cases/alerts/alerts-between-matches.py` shows it.

**Promise.** STATUS-10, docs/status.md and the head of alerts.yml: "A feed that is off air raises none, except of expiring keys". NEW-8: between its matches a feed is off air.

**How it shows.** Real Prometheus with the shipped rules, ten hours before the feed's match. The encoder runs, and one site is switched off. `LockstepSiteDark` (critical) and `LockstepNodeTrouble` fire.
The second needs no fault at all: it is the source's "off-air is in force while the feed plays ... run `lockstep on-air`", although nobody ran `off-air`.

**Cause.** The rules know off air only by `lockstep_state{state="off_air"}`, which a source has only while it has no input (src/core/source/publisher.cpp:290). `lockstep_delivery_on_air` is `has_input`
(src/app/ops/metrics.cpp). The trouble at src/core/node/troubles.cpp:103 does not tell a forgotten control from the plan's schedule.

**How often.** Every time (2 of 2). `control` stops the encoder too, and passes.

**Fix.** A source says `lockstep_delivery_between_matches` while the plan has the feed off air and no `on-air` overrules it. The rules take that as off air, `LockstepSiteDark` included.
A forgotten `off-air` during a match, or on a feed without matches, still silences nothing while the feed plays.

**Weighed and left.** To drop the source's trouble between matches. It is what tells the operator that a match which overruns has no alerts, so it stays on the wall, in words that name the plan too.

**Test.** "a slate between two matches" in `packaging/alerts_test.yml`, for the rules. Only the case checks the metric's value.

**Cost.** A match that runs past its `until` raises no alert until `lockstep on-air`. Prometheus needs the new `alerts.yml`.
