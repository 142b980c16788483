# A plan stayed refused after its path was allowed

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** An edge refused a recording. The site added the folder to `allow_paths` and reloaded, and nothing happened until another `apply`.

**Cause.** A refusal stores the part's version for good, though this one depends on the host's own file.

**Fix.** Each start and reload makes such a part news again. Retrying every second, as for a failing disk, was rejected on paper: every reload would carry the part and fail with it.

**Tests.** `PlanFollowerTest.OnlyAPartThatTheOwnFileForbadeIsNewsAgainAfterAReload`, and the case of this name.
