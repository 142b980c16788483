# slate-for-unknown-feed-says-done

**Found** by an independent check that followed the manual, on real processes.

**How it showed.** `slate SERVER on --feed NAME --key KEY`, with the match's name or a capital letter, said `Done`, and the site aired the match in 50 of 50 pictures. `off-air`, `ban` and `pin` took any name too, and `history` named no feed.

**Cause.** A control became an entry in two places, one for operators and one for sources. Only the API checked the feed, and nothing checked a host.

**Fix.** `change_of_control` makes the entry for every way in. It refuses a feed or host that the plan lacks, and names the feed in the answer. A control that is in the log can still be undone.

**Cost.** In a planned set, `pin` needs `--force` for a host that was admitted by hand, and the API cannot name one. At first so did `ban`, but that left the API no way to ban a relay that is not in the plan. So a ban is refused only if its name is within two letters of a planned host's. A set without a plan goes by the feeds that its sources have told of, and checks no host.

**What failed.** A second independent check found that the first fix did nothing without a plan, and refused `unban` beside a source once the plan had dropped a relay that was banned for the whole set. `slate-for-unknown-feed-without-a-plan` and `ban-outlives-its-relay` in `tests/cases/guards` show those.

`PlannedNames.*` and `tests/cases/newcomer/slate-for-unknown-feed-says-done.py` show it.
