# Tests of real processes on a machine that stalls

A virtual machine loses a processor for 5 to 20 ms now and then, and an edge rightly skips the frame that
was due. Three sets of tests had each met that in their own way.

| tests | rule | fault |
| --- | --- | --- |
| the guide | at first no missed frame; after a failure, up to nine that "woke too late" | a limit loosened until it passed |
| controls and intruders | any number that "woke too late" | takes the edge's word, so an edge that blocks itself passes |
| inputs and outputs | no missed frame | fails whenever the machine stalls |

Since f8d8744 all three use `lab/witness`. An idle timer on each processor, in another process, notes every
stall. A frame is excused only if 7 ms of stall lie between the frames played around it. That is stricter
than the first two rules and looser than the third. With 32 processors one of them is stalled in almost any
run, so a stall elsewhere in the run excuses nothing.

The first version failed on a busy host that refused the guide's nodes real-time priority: the timers had
it, and saw none of the waits that cost three frames. They now run under the same limits as the nodes.

That rule summed the stalls of all processors over a whole gap, so 70 ms excused ten frames, and two stalls
of 4 ms that lay 25 ms apart excused one. Now each frame needs 7 ms of stall in the 12 ms around its own deadline.

Under the sanitizers every late waking is excused, since their own pauses are no processor's stall. The
optimised build runs the same tests under the full rule.

## One processor is no excuse

An edge plays from two threads on two processors so that it survives the loss of one, and the rule above excused
exactly that loss. Since 9825c98 (`lab/excuses`) two processors must stand still together for the 7 ms, unless the
machine has only one. An `output_gap` still needs only one, as a paced output has a single thread.

The sanitizers' blanket excuse went too. It rested on a guess that their pauses would cost frames. The tests that use
the rule passed without it under ASan, in one run at a load of about 35 on 32 cores.

The judge still cannot tell which two processors were the edge's. [flaky-tests.md](flaky-tests.md) has what repeated runs
showed of the rule.
