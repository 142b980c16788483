# After a restart of all nodes, frame numbers start from 0 and HLS names come back with other bytes

**Found** by an independent check of the clients. Six of six segment names, which a cache may keep for an hour, had other bytes.

**Cause.** A source kept its beacon at a new epoch and then once a minute, since the date tells how far it has come since. It does not if that beacon says "no input".

**Fix.** The beacon is kept afresh whenever the old one would no longer foretell the present: the input's state has changed, or the frames have outrun its rate.
That is reviewed each second, so a feed that ends with all its nodes in its very first second can still start from 0.

**Test.** `Memory.NumbersDoNotFallWhenAllRestartSoonAfterTheInputBegan`; without the fix, frame 50 follows frame 190.

**Cost.** One more small write when the input starts or stops, at most one a second.
