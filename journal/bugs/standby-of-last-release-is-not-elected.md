# In the middle of an upgrade, a standby on 0.5.0 could not be elected

**Found by.** An independent check of the [standing seats](../standing-seats.md), on real processes.

**How it showed.** After the upgraded leader died, a site played 0 of 750 pictures. Either release alone passed.

**Cause.** The leader seated idle hosts, which answer only calls on their links. 0.5.0 makes none. Likewise an idle relay on 0.5.0 lost its seat to an upgraded one, whose death in a maintenance then darkened all.

**Fix.** While the sources are in touch, nobody is called that way until every source and relay has the new release.

**Test.** The scripts `lease/standby-of-last-release-is-not-elected` and `lease/half-upgraded-relays-leave-one-seat`.
