# first-rights-stop-relays

**Found** by `Room.ANewPlanWaitsForTheFeedOnAFullUplink`, in simulation, once other changes had drawn its packets anew.

**How it showed.** Twelve far sites missed 27 frames in all, just after a plan was applied. Six other seeds missed none, so I first took it for a rare loss
on a full uplink. But every seed had 80 to 165 warnings of a changed parent.

**Cause.** That plan states the set's first rights. An edge that had them showed its proof to a relay that was still fetching the entry. The relay took the rights
for lost, and fed no edge for about a second.

**Fix.** Rights are not lost for a relay whose log has keepers while another server says that it has them. A relay that restarts without them is not fed anyway.
Seeds 1 to 6 now miss no frame, and have at most 5 such warnings.

`Room.ANewPlanWaitsForTheFeedOnAFullUplink` shows it.

## Again, for a relay with an empty log

**Found** by CI, as a failure of `NetworksTest.ARelayBehindAForwardedPortIsFoundAndFollowedByItsName`: its edge left a sound relay because "it fell silent".
[steady-clock.md](../steady-clock.md#a-failure-that-was-no-stall) has the search.

**Cause.** The exception above was only for a log with keepers. When the entry that begins a log was lost on its way to a relay, and an edge had it from the source,
the relay fed no edge until the entry came again, about 200 ms later.

**Fix.** The exception now asks whether the relay has been level, since it started, with a server that has the rights. That also holds for an empty log, and no longer for a relay that restarts with an old disk.
If the source's word is lost too, the relay still stops until that is repeated, which is every 50 ms.

`SmallSet.ARelayFeedsOnWhileTheFirstEntryReachesItAfterItsEdge` shows it.
