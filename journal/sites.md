# What a site delivered, and when it is dark

## Adding two hosts up
**Problem.** A site with two hosts loses a frame only if both do. Counters cannot say that: two hosts that each missed 100 frames
may have cost the site anything from 0 to 100.

Hosts have no link to each other, by design, so the sum is made at the source, from the as-run entries. Those used to merge a second
of scattered gaps into one count. They now list their holes, up to 64, so each entry names its frames exactly. The report and the
live count lay the hosts over each other with the same function: by number within an epoch, and by capture time otherwise.

Two wrong guesses, both caught by tests:
- *Cutting the live count at a moment in time.* Frames inside an entry are dated by even spacing, so two hosts put one frame on
  different sides of the cut. With 20% of 3,000 frames missed at each host it gave 146 missed where the truth was 131. Each
  settling now goes back 200 ms, and tells by number what it has counted; it gives 131.
- *Waiting for the other host's next entry*, which comes every 10 s. Simulated, one host was frozen for 4 s and the other 5 s
  later, and the site was charged 240 frames that it had delivered. A kill would have made that permanent. Ending entries every 2 s
  would cost five times the record. Instead the source asks the other hosts for their entries as soon as one reports a gap.

A host names its own site. An admitted edge could claim another's site and make it look covered; it would be listed among that site's
hosts, and the true hosts' alarms and rows would stay, as warnings. Rights do not depend on this name.

## Dark within 2 s
A killed or cut-off edge cannot say so. With reports every 2 s it was called silent after 6 s.

| option | cost | built |
| --- | --- | --- |
| a heartbeat every 300 ms | on paper, 330 B/s for each node and feed, on top of about 160 | no |
| believe the parent, which hears the child many times a second | none, but one relay could paint a region red, and every failover would | no |
| the parent's word makes the source ask at once, and wait a round trip and 500 ms | none while all is well | yes |

Simulated on `tournament` and `ten-percent` with a 0.5 Mbps feed, two seeds each, killing the busiest relay and then each of the 60
edges once: all 244 deaths were known at the source after 1.04 to 1.93 s (medians 1.29 to 1.38), and no live node was ever called
silent. With 700 ms for the answer, an edge 200 ms away took over 2 s. The parent first spoke for 400 ms; one death in twenty lost
all four messages at 7% a hop, so it now speaks for a second. A region that is cut off with its relay has nobody to speak for it,
so the children of a suspect are asked too, half a second later.

## All feeds on one wall
Each feed's sources know only that feed. Sending every feed's reports to one collector would make a node that all feeds depend on, and
need routes outside each feed's tree. Instead any node can ask other sources' status ports for their summaries, over the network on
which Prometheus already scrapes them. The price is a line of configuration, and that a feed's details are on its own source's port.

The audit later found 25 frames counted twice at a site whose hosts changed source at different frames, because the two sources'
dates were 22 days apart. Numbers alone will not do across epochs, since a new timeline starts again at 0. They are used where one
host has played both epochs in turn. The first mend (194e856) did so only for dates over a second apart, and a unit test showed it
15 frames out either way at 300 ms, and one at 15 ms. Now a later epoch's frames take the earlier one's names for as far as any host
played that. Dates within a second still decide if every host passed over numbers at the change. Putting feed time into each entry would be the cleaner rule,
and was not tried.
