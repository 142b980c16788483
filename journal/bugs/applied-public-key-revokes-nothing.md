# applied-public-key-revokes-nothing

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** A taker's secret has leaked, and it sends a new `public_key`. An operator, who has no admitting key, puts that in the plan and
applies it. Right outcome: the old key gets no more of the feed, or `apply` fails, as for any other change that needs the admitting key. With the
argument `control`, the owner applies it. With `missing` the owner does too, but another host's node.key is not in the plan's folder.

**Seen.** 3 of 3 by an operator, and 2 of 2 by the owner with `missing`. `apply` exits 0 with `In force`, `--check` says that the set matches, and the
leaked key plays on. The control passes.

**Cause** (by reading). `Application::admit` (src/app/apply/commands.cpp) makes no keys without the admitting key, or if any key file is lost.
`need_for_keys`, which should then refuse, does not compare `public_key`. Nor does `Expectation` (standing.cpp).

**Fix.** `apply` and `--check` compare each `public_key` with the admitted one, so an operator is refused. For the owner, another host's missing file
no longer stops the revocation; see [missing-key-file-stops-renewals](missing-key-file-stops-renewals.md).

`ApplyTest.OnlyTheAdmittingKeyAppliesANewPublicKey` and `tests/cases/plans/applied-public-key-revokes-nothing.py` show it.
