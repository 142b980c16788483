# All sites played 15 to 60 ms off after the source rebooted on a busy line

Found by an independent check of the core. The source led after 3 s, whatever its error. It now takes the time from the edges that remember its paths, and waits while a queue
hides it: see [idle-line.md](../idle-line.md). `Restart.ASourceIsBackInTimeBehindADownloadThatBeganWhileItWasDown` holds it.

**The wait has no limit** while neither direction clears, and no fix was tried. The encoder's time cannot stand in: an input that comes through the same queue is late by that queue, and so lies between the bounds, as a right one does.
