# upgrade-under-timed-right-parts-twins

**Found** by an independent check of the new schedule, on real processes.

**How it showed.** A twin that was upgraded from `4bfc606f` in a match leapt to other RTP numbers, if its timed right had begun under 5 s before the
kick-off.

**Cause.** The two releases date that turn differently, so the stored numbers were dropped.

**Fix.** A right that has begun by the kick-off gives the turn at the kick-off again, so twins of the two releases also air the same feed. A first try only
accepted the earlier date in the stored numbers. Such a right must begin 5 s early for an exact cut, as it always had to. With one that began at the
kick-off, twins of the two releases gave 1,289 of 1,903 numbers different datagrams, and showed a trouble. The releases still differ where a right begins
after the kick-off.
