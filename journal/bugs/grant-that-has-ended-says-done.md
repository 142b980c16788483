# grant-that-has-ended-says-done

**Found** by an independent check that followed the manual, on real processes.

**How it showed.** `grant --until` was typed in New York time, which as UTC had passed. It said `Done`, and the site got nothing.

**Cause.** The end was compared only with `--from`.

**Fix.** The edit that commands, files and the API share refuses an end that has passed, unless it is forced. One older test made such a grant on purpose, and now forces it. A match that has ended is still granted, since `extend` can bring it back, but the answer says that it has ended.

`PlannedNames.AGrantThatHasEndedSaysSo` and `tests/cases/newcomer/grant-that-has-ended-says-done.py` show it.
