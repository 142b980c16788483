# A break is billed if the sources go away just after the match

**Found** by seeds 94 and 111 of `Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway`, the only failures in 120. The sources go away 1.0 and 1.5 s after a match, and the sites have 17 s of the break as unrecorded.

**Cause (by reading).** The leader's last entry is still one of time on air. The next leader tells only of breaks that began after the last was heard, since the operator may have overruled one that had begun (`AirLog::tell_unled`).

**Idea.** The date of the last `on-air` or `off-air` would show whether the break was overruled.

**Fix.** The next leader also tells of the break that had begun, if the feed was off air when the last leader was heard, and no `on-air` or `off-air` is dated later.

**Test.** Both seeds are in `Record.IsTrueInTheWorldsWhereItOnceWasNot`, and fail without the fix.

**Left.** A later `on-air` or `off-air` for any feed leaves the break as it was before.
