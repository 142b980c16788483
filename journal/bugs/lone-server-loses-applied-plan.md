# In a set with one server, an applied plan did not outlast that server's disk

Found by an independent check of the operator's tools. The source listened on its old input, and every site was dark.

**Cause.** An edge kept only its own part, so nobody else had the source's.

**Fix.** An edge also keeps the parts of the sources that it is linked to. They are sealed to those.

**Test.** `LoneSource.GetsItsPartBackFromAnEdge`.

**Cost.** A source sends each linked edge a page or two more at each `apply`. A relay's part is still lost if all servers lose their disks at once.
