# The wall counts a site's first wait as missed when its right returns

An independent check ran `Record.Equals*` on seeds beyond those of CI. In 91, 94, 120 and 126 the wall was red for about 3 s as a withdrawn right came back: "rome has just missed 4 frames". The report had none.

I first took them for frames of the new right. They were 46 s old: the wait for the clock at the edge's first start. An edge that opens a feed again has told nothing yet, so the live account took nothing to be owed, and so nothing to be joining.
A stall is a gap unless it lies in a time of joining. Now a wait that a played frame follows stays one, whatever the edge has yet to tell. Reports do not change, since there everything has been told.

Seed 154 fails the same test in another way, and is left. A right begins while the source has no input, and the edge takes 0.2 s to learn of that. The report has that time as joining, and the test counts joining as five lost frames. No frame is billed as missed.
