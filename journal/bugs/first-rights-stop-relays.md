# first-rights-stop-relays

**Found** by `Room.ANewPlanWaitsForTheFeedOnAFullUplink`, in simulation, once other changes had drawn its packets anew.

**How it showed.** Twelve far sites missed 27 frames in all, just after a plan was applied. Six other seeds missed none, so I first took it for a rare loss
on a full uplink. But every seed had 80 to 165 warnings of a changed parent.

**Cause.** That plan states the set's first rights. An edge that had them showed its proof to a relay that was still fetching the entry. The relay took the rights
for lost, and fed no edge for about a second.

**Fix.** Rights are not lost for a relay whose log has keepers while another server says that it has them. A relay that restarts without them is not fed anyway.
Seeds 1 to 6 now miss no frame, and have at most 5 such warnings.

`Room.ANewPlanWaitsForTheFeedOnAFullUplink` shows it.
