# Every site was dark for 10 s after the only source rebooted on a longer route

**Found** in the small simulated worlds of [route-and-queue-lock-wrong](route-and-queue-lock-wrong.md), where it cost more frames than anything else.

**Cause.** A restarted source may lead by its encoder's time, if that lies at an end of the bracket. On an evenly longer route the truth is in the middle. So the source waited
[as an edge does](back-on-a-longer-route.md), though it had a second witness that an edge lacks.

**Fix.** Once neither direction has moved as a queue does for a second, the encoder's time is also allowed within 6 ms of where a route would put it: the middle, or where the peers last saw a direction.
It is still not allowed elsewhere in the gap, where an encoder that has slipped would lie.

**Test.** `Restart.ASourceThatRebootsOnALongerRouteGoesByItsEncoder`. With 50 ms more each way, sites played again after 4.1 s if the route grew before the reboot, and 10.7 s if during it. Both are now under 3 s.

**Cost.** An encoder may slip while the source is down, by just half of a queue that began meanwhile and is at rest. All sites are then off together by that much, until the queue moves.
The wrong end of the gap has always had the same risk.

**Left.** An edge has no such witness. Its date could be one, but NTP through the same queue is wrong by half of it, and so would agree with the middle just when that is wrong.
A standby that takes over before it has locked has none either, since the beacon's stamps are another source's.
