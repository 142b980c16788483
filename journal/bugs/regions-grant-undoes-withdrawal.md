# A grant to a region undid a confirmed withdrawal from one of its sites

**Found** while [moved-match-undoes-withdrawal.md](moved-match-undoes-withdrawal.md) was mended, and left then.

**Showed.** A plan reached a node that had missed `withdraw cup paris`, and newly granted the feed to `europe`. Once the two met, paris had the feed. So it did after a crossing `grant` to the region,
to `'*'` or of `'*'`, after a crossing change that put paris into a site with the feed, and after a grant to an edge that crossed a withdrawal from its site.

**Cause.** A removal beat a confirmed or planned statement only if both bore the same names.

**Fix.** A withdrawal denies a feed to edges. When tables are merged, a denied edge keeps a right only if a table that knows of the withdrawal gives it that right. Any other grant is cut down: to the region's
other edges, then to the plan's other feeds, then to the other times. The rule only takes away, so no stored tables come to allow more.

**Weighed and left.** To date the pieces like the grant that they come from: any later edit on the grant's side would then seem to have taken them out. They get the date of the first table that is signed with them.
A list of exceptions in the table would keep the region's name, but every reader of the rights would have to know it, and older nodes would not.

**Tests.** `CrossedNames.*`. In `CrossedTables.ACommandThatAnotherHasOverruledHasNotTakenEffect` a withdrawal used to yield to a crossing grant to `'*'`; now the grant is the one that fails.

**Cost.** The region's other edges then hold the right by their own names, until the region is granted it again: `withdraw` must name them, and a host that joins or leaves the region on the other side of the same split neither gains nor loses it.
Without a plan nobody knows who `'*'` is, so such a grant falls whole.

That cost was a bug. The listing has since given way to exceptions after all: [crossed-grant-to-all-is-lost](crossed-grant-to-all-is-lost.md).
