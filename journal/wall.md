# The wall: sites first, and the page remembers nothing

**Problem.** A new operator found seven faults. Most had one root: the page kept its own state. Charts were samples since
the page was opened, a site's history was a slice of the shared timeline, and "no answer" was painted over the banner,
so that any redraw brought back the last green one.

**Choice.** The node keeps charts and history, the address holds the feed and the open site, and "out of date" is a
state that the banner is drawn from. Colours of clock error and lowest latency use the limits of the source's alarms.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| a dark site in 2 s | ask every 250 ms | a pushed stream is a second way to serve, and the source's 1.0 to 1.9 s is most of the wait |
| a frozen source | red when an answer is 1.5 s late, but wait 10 s for it | a timeout of 1.5 s would never draw 1,000 nodes over a slow tunnel |
| a timeline that slides | pause it while pointed at, scrolled or focused, and fix the height of the panel above | scroll anchoring does nothing at the top of a list, where people read |
| 60 sites of two hosts | a row for each site, with a dot a host and a bar a line | under relays, a site's hosts are far apart by design |

Only the chosen ones were built. On real processes on a loaded machine, `web/test/run live build` saw the banner red 1.0
and 1.2 s after an edge was frozen.

**What real status showed that hand-made status had not.**
- One freeze counted as two outages of a host, since it dates its stall just before the source misses it.
- An outage of 3 s was listed under "4 nodes stopped answering for up to 10.9 s". Each node now has its own length.
- A dead relay made the headline "6 of 6 feeds are in trouble" above four red cards. The page and the node each had a rule
  for red; the node's is now the only one.
- The healthy demo said "May be 17 ms apart", with a true skew of 0.3 ms. An edge alone in its region had its links counted
  twice in its estimate, as its own and as its region's. Counted once, the worst estimate there fell from 8.1 to 5.7 ms, and
  to 7.5 ms from 11.7 just after a relay's restart. The limit of 8 ms was left alone.
