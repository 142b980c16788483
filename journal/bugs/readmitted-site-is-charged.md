# A site that was put back was billed for its time out of the plan

**Found** by an independent check, whose report follows. `tests/cases/account/readmitted-site-is-charged.py` shows it.

A site that is taken out of the plan and later put back is billed, as missed frames, for all the time in which it was revoked. No fault at all.

**Promise.** docs/promises.md, "What is owed": not frames due while an edge is "revoked ... or while it has no right"; `false alarm`: "no fault for a site that
is revoked". CHANGELOG: "A revoked site is no fault"; the report bills "a removed site to its last frame".

**How it shows.** `apply` removes rome; its edge runs on, refused by all. 20 s later rome is back in the plan, gets its folder, and is reloaded. The sealed report
has `frames_missed` 575 to 577, "cut off from the feed": the whole 19.2 s. If the edge is restarted instead (control), it has 0. Also with two applies (699 frames).

**Cause** (by reading). The edge logs one numbered gap from its last frame to its first new one. src/core/telemetry/account.cpp:725, `add_gap`, keeps a numbered
gap whole (`if (!gap.is_guess()) return gaps.push_back(gap)`), and cuts only guessed ones by `excused`.

**How often.** 3 of 3; control passes.

**Fix.** A numbered gap is cut where the edge had no right and a source had input. Where no source had any, a gap that is dated there is really of another time, so it stays whole.

**Test.** `AsRunTest.NumbersThatAnEdgeHadNoRightToAreNotMissed`.
