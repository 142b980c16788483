# Offload went through a shaper that was added later

**Found by** reading the code against the kernel's. How much it lost was not measured.

**Cause.** Only the interface's root queue was read, and only when the output opened or its route moved.

**Fix.** All of its queues are read, so also those below `mq`, which no test shows. One thread reads them again every second. The outputs' own threads do not, since the kernel's lock for that can be held for long.

**Test.** `Outputs.OffloadEndsWhenAShaperIsAdded`.

**Left.** A new shaper can still drop datagrams for about 2 s, and offload stays off when it is taken away. One on a device beyond a VLAN or a bridge is not seen.
