# A joining edge refused an epoch between two that it held

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-skips-middle-epoch.py` shows it.

An edge that starts within one latency of two takeovers can miss the middle epoch altogether, and is dark for all of it although every relay holds its frames.

**Promise.** `recovery`: back within 2 s of a restart, and owing every frame from then (B5, NET-2, NET-10).

**How it shows.** Latency 8 s, one encoder, paths with 3 to 7% loss. Both sources are restarted in turn, 3.5 s apart, which costs running edges nothing. Edges that restart just afterwards
now and then lose 106 to 132 frames from 2.3 s after their start. In a load run at 6 s, one edge played, went dark for 119 frames 2.7 s after its start ("the source restarted or changed"), and played again.
It needs a latency long enough to span two changes of epoch and a restart, so not the default.

**Cause** (by reading). `Succession::handle_probe` sends a joining node the earlier epochs as separate `kShow` messages, newest first. `Feed::goes_in_front` (src/core/feed/feed.cpp) takes only an epoch that is
below the front one. If the middle epoch's message is lost and the oldest arrives, the middle one is refused from then on as stale. It should be inserted in its place.

**How often.** 2 of 50 restarts in the script's first run, and 2 of about 15 far restarts in load runs.

- **Fix.** A joining node puts an earlier epoch, or its spares, in its place among those that it holds, whatever the order in which they come.
- **Test.** `JoiningFeed.TakesTheEpochsThatAreStillPlayingInWhateverOrderTheyCome`.
- **Cost.** None is known.
- **Left.** A gap inside such a middle epoch is logged under the epoch before it.
