# What the manual leaves out

At `f25bca8` the pages in docs/ ran to 27,000 words by `wc -w`, and were hard going. Each page was then rewritten by itself,
as its subject changed. That left 27,400 words: new features filled what was saved, and many facts were on three pages.

So the pages are now ordered by the reader's task, and a fact has one home. A page keeps what a user must decide, type or interpret.
Timers inside the protocol stay in the headers that use them, where they cannot go stale: the old architecture and protocol pages
still described messages that no longer existed. The lab's keys, about 1,500 words, were moved to `lab/README.md` and not cut.
The log's table lists the events that scripts use; the others explain themselves in their `message`.

These finer limits still hold, and were too rare to spend a reader's time on.

| part | limit |
| --- | --- |
| input | One whole picture in 184 ends without stuffing by chance. With no PES length it is skipped if the stream stops right after it |
| | A pipe that runs 2 s ahead of its time stamps is held to their pace |
| | After the source has been frozen for over a second, what waited for it goes by its time stamps, and plays unless it is overdue |
| | After an encoder pauses for over 250 ms, the tables that follow go out as a frame of their own |
| | Without `burst_bits`, ffmpeg's paced UDP falls further and further behind |
| two sources | Raw UDP can hide a loss of audio or null packets until it is too late for the other source to fill it |
| | If the source changes inside an encoder's burst, pictures captured within 8 ms may be skipped with no gap |
| | A standby drifts from the leader's capture times to its own by 1 ms a second |
| | If every node restarts with an empty disk while one edge is cut off, two timelines meet, and the newer one's edges have a gap of about 4 s |
| | Two encoders that share a time code look like one to a standby that has just restarted |
| outputs | Twins' RTP time stamps can differ if two sources lead for over 1.4 s, or at a takeover if the video is scrambled, the encoder's timing has just jumped, or the standby has yet to receive a frame |
| | In paced RTP a PCR may be early by up to one datagram. Continuity counters are not rewritten across a gap |
| viewers | A client is closed after 5 s without a whole request, 20 s without taking a response, or 75 s idle. A request may have 16 KiB |
| controls | A relay with an empty disk learns about 200 records a second, and gets no feed until it has them all |
| | Of two controls that bear on one feed, the later holds |
| status | A cut-off edge keeps 4,096 entries for the sources. A source keeps 2,000 episodes for a node (200 at 1,000 nodes), and a silent node for 12 hours |
| | A host's gap counts as unrecorded for its site if its twin's entries were lost with the sources' disks |
| clocks | A difference within a solution's own error is closed at 1 ms a second |
| | No node has over a third of the say in another's clock, or a fifth in a region's, except the source, a relay of its own region, and its only link |

## A manual by task

By `166fbaf2`, docs/ had 49,300 words. An independent check, which tried the product as a host broadcaster, found three pages good: those that were by task.
It could not understand five sentences of the others, and found no "firewall", "GOP" or "MPTS".

| option | why, or why not |
| --- | --- |
| Rewrite each page in place | Tried once, above. A page that serves both a first reader and a look-up fills with exceptions again |
| Independent how-to pages, each with its own plan | Each needs a set to be built first, in the text and in its test |
| One set that grows from page to page, with the reference apart | Chosen. The pages in order are the path from a blank machine to a bill, so a test can follow them as one script |

[`recipes`](../packaging/test/recipes) makes that script. It runs the shell blocks, makes the plan's edits, tries every other TOML example with `plan --check`, and looks for the quoted output.
The tables of messages and URLs were checked once, against the source and the program, and no test holds them. Nor does one hand the files to a running Prometheus; the case `one-page-for-each-cause` has its own.

Following the pages found these:

- `plan --check` gave 273,320 "GB in 30 days" for 19.2 Mbps, which is 44 times too much. Its month ran from today until 30 days after the next match, and that was three years off. Mended.
- The guide's test hid `/tmp` from its hosts. Outside CI the lane's clock lies there, so the hosts ran on the true clock. Once a recipe booked a match by `date`, the desk's time was many seconds behind theirs. Mended.
- A wrong guess: ffmpeg 5.1's `tee:` protocol was to send one multiplex to two sources. It ended with an I/O error at once. The recipe uses multicast to two gateways.
- A wrong guess: a taker that calls one of its two hubs was expected to be ready. It is at risk.
- A wrong guess: a plan's `address` was expected to set `public_address`. It does not, so a server behind NAT needs both.
- A report has an empty row for each hub that is also a host of a site, since the plan grants it its takers' matches under its own name. Left as it is.

The arguments that stood in the limits are now in [what cannot be known](what-cannot-be-known.md), and rules that an operator cannot act on in [fine rules](fine-rules.md).
The aim was that docs/ should not grow. That was missed: it now has 54,600 words, of which the manual is 11,100. About 4,000 of the rise are from this work. What is left of the reference is keys, columns and limits that still hold.
