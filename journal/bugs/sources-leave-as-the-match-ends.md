# A break is billed if the sources go away just after the match (open)

**Found** by seeds 94 and 111 of `Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway`, the only failures in 120. The sources go away 1.0 and 1.5 s after a match, and the sites have 17 s of the break as unrecorded.

**Cause (by reading).** The leader's last entry is still one of time on air. The next leader tells only of breaks that began after the last was heard, since the operator may have overruled one that had begun (`AirLog::tell_unled`).

**No fix has been tried.** The date of the last `on-air` or `off-air` would show whether the break was overruled.
