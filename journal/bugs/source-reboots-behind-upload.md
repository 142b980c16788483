# All sites played 15 to 60 ms off after the source rebooted on a busy line

Found by an independent check of the core. The source led after 3 s, whatever its error. It now takes the time from the edges that remember its paths, and waits while a queue
hides it: see [idle-line.md](../idle-line.md). `Restart.ASourceIsBackInTimeBehindADownloadThatBeganWhileItWasDown` holds it.
