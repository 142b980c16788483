# random-keepers-lose-done

**Found** by `RandomKeepers`, in simulation. Each world below is `control_test --gtest_filter='*RandomKeepers*/N' --gtest_shuffle
--gtest_random_seed=S`, written S/N.

**Two sources confirm apart (701/91).** Both keys were rotated during a partition, and each source learned only of the other's revocation. The standby
took the seat, and the keeper struck off its witness. A lone keeper whose seated key was revoked now goes on awaiting any other source, until that has
the entry with its new key, or the plan or the admitting key's folder shows that it is gone. `RotatedApart.*` shows it. My first rule also stopped the
standby, whose old key had never held the seat. To make the standby wait for the admitting key would be simpler, but would stop operators after every
plain revocation of a source.

**A log that is read late is dropped (745/21).** A relay could not read its disk, and meanwhile learned a lone keeper's longer branch. When it read
its confirmed log, `merge` turned that away for being lower, before `loses_to` was asked. The order in which two branches arrive no longer matters.
`ThreeServers.ALogThatIsReadLateOutranksALoneKeepersLongerBranch` shows it.

**An edge that is ahead vouches for an old disk (823/6).** An only server's disk was from before it had met any edge. It heard one, was cut off before
the copy came, and decided. Only an edge that is not ahead counts now. `Recovery.AnEdgeThatIsAheadVouchesForNoOldDisk` shows it.

**Figures.** Before these mends, 2,000 worlds lost 1 `Done` and 3 ended stuck, with 33,920 commands done and 8,857 refused. While they were made,
10,000 more lost 2 and 16 ended stuck. With all three, 2,000 fresh ones lost none and 2 ended stuck, with 33,864 done and 8,902 refused. The next
2,000 lost one, which is described below, and 2 ended stuck.
On the final code, 2,000 more lost none, and one ended stuck.

**Left: a lost `Done` (1017/99).** In a set of two that is admitted by hand, the source is cut off with an old disk. It is then handed the revocation
of the relay's last key, and knows of no new one. To revoke the other server is the documented way to go on without it, so it confirms alone. Only a
revocation that says that a later key exists could tell the two apart, and that is not built.

**Left: sets that need `keepers --renew`.** In most stuck worlds that I read, the only disk with an unconfirmed entry was lost after an edge or a
`.begun` file had seen it. That looks like the loss of a confirmed one, so the refusal is right. An only server could show edges no entry until one
has its copy, but a copy can take seconds, for which channels would hold frames. Two worlds are plain bugs. In 818/4, two relays hold different
unconfirmed branches of one lone keeper, and neither gives way. In 827/5, the first seating stands after two of its keepers have lost their voting
keys, one of them with its disk.

**Left: the rows of [limits.md](../../docs/limits.md#what-no-keeper-can-know) that end in "is done".** I built no refusal for them. The first needs
the loss of every disk that had the change, and to refuse would stop each set after a power cut with its sites off. The third and fourth would stop a
new set's first command. The second could be closed if the holders of copies changed only with one of them as witness. An only server would then
confirm nothing whenever those three sites were switched off together, though others ran.
