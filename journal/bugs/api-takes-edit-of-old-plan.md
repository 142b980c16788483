# The API took an edit of an old copy of the plan

**Found** by reading, and listed as a known issue.

**Showed.** Anna fetches the plan, Bert applies a change, and Anna's client fetches again. She then sends an edit of her first copy, which undoes Bert's change without `force`.

**Cause.** The API noted only which plan a token had last fetched.

**Fix.** It keeps the hashes of the lines of four of a token's copies: the first since its own last `apply`, and the latest three. A plan that is closer to one of those
than to the present plan needs `force`. A version in each request would be exact, but would protect no client that exists. An edit passes if it rewrites at least half of the
lines that the others changed.

**Test.** `SeenPlans.AnEditOfAnOldCopyIsKnownThoughTheTokenHasFetchedTheNewOne`.

**Cost.** To revert another's change on purpose needs `force`, as the manual says. Each copy takes about 11 bytes a line.

**An independent check of the fix** found that an edit of the same line as the other's change tied, and passed. Words now break such ties (`SeenPlans.WordsTellWhichCopyOfOneLineWasEdited`), at 11 bytes a word.
It also met the refusal of a deliberate revert. That is the same text as the old copy, so it stays refused, and the message now covers both.
I then let that one text pass after all, since a correction worked before (`api-refuses-correction-of-fresh-plan.py`). So an old copy that is sent unedited still undoes a change, and a revert with further edits needs `force`.
