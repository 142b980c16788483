# slate-takes-over-programme

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** A programme has two renditions from one encoder, `hd` and `sd`, and each has a slate. The input of `hd` fails, so its slate goes
up, while `sd` has the match. Right outcome: the programme's playlist still offers `sd`, so viewers can watch the match. With `control` the feeds have
no slate.

**Seen.** The multivariant playlist then lists only the slate's feed, and leaves out the healthy one (0 of 12 playlists offered the match; with no
slate, 12 of 12). Players of the failed rendition get no 404, so they stay on the slate. `programme_trouble` blames the healthy feed. The tie rule for
stamps is documented, but not that a slate takes part in it.

**Cause (by reading).** `renditions_of` in src/app/viewers/programme.cpp ignores `Marks::is_slate`. A slate keeps the playlist moving, so the feed is
not `kStopped`, and its stamps win the tie as the first listed. Rule: a rendition on its slate counts as stopped while another has the match.

**Fix.** A feed on its slate is left out while another has the match, and after 1.5 s its players are told to change. `Programme.LeavesOutAFeedOnItsSlateOnlyWhileAnotherHasTheMatch` tests that.

**Test.** `tests/cases/viewers/slate-takes-over-programme.py` shows it.
