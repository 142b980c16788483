# The journal

Each entry records one design decision: the problem, the options tried with their numbers, and what failed. An entry tells of the code as it then was;
the [manual](../README.md#the-manual) describes today's. [bugs/](bugs/README.md) lists the bugs by subject and cause, and [trials/](trials) keeps the code of designs that lost.

## Repair and latency

- [The baseline](baseline.md)
- [How a sender answers a NAK](repair.md)
- [Milliseconds and bytes](latency.md)
- [A reserve for a line that drops out](dropouts.md)
- [Where the missed frames go](where-frames-go.md)
- [Null packets off the wire](null-packets.md)
- [Limits that were not there](false-limits.md)
- [Who bears a backlog](backlog.md)
- [Thin lines in heavy jitter](clumps.md)
- [Spares, dead ends and full processors](scarce-servers.md)
- [Silent relays, lasting shortages and sags](seats.md)
- [A full relay that takes every first copy](full-relays-and-first-copies.md)
- [Few relays for each feed](short-lists.md)
- [The wait for an election, and lines that sag](elections-and-sags.md)

## Relays and routes

- [How a relay's death goes unseen](failover.md)
- [One rule for several suppliers](suppliers.md)
- [Who gets which feed from whom](routes.md)
- [A feed that returns from a slate, and a relay that keeps a seat it cannot use](slates-and-seats.md)
- [Coming back within two seconds](coming-back.md)
- [What a node remembers](memory.md)
- [Many feeds on one set of nodes](many-feeds.md)
- [Feeds on several threads](feeds-on-threads.md)
- [The threads and the short lists, tried on real processes](threads-on-real-processes.md)
- [Threads for the port: sealing and sending, receiving and opening](sender-thread.md)
- [Two questions for separate machines](separate-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [What each further feed costs a host](once-for-each-host.md)

## Lines and their capacity

- [Finding a line's capacity](line-capacity.md)
- [Measured lines](measured-lines.md)
- [The host owns its incoming lines](downlinks.md)
- [Sharing a server's uplink](uplink.md)
- [Catching up, and whom to blame](catching-up.md)
- [Catching up behind a download](crowded-lines.md)
- [Several lines on one link](lines.md)
- [Networks as they are](networks.md)
- [A far edge changes its address](address-change.md)
- [Partial faults that cost more than whole ones](partial-faults.md)
- [Sites that pass only TCP](tcp.md)

## Links and security

- [The link layer](links.md)
- [A wire that can grow](growing-wire.md)
- [Two hosts with one key](one-key-two-hosts.md)
- [Every lie about every field](every-lie.md)

## Clocks

- [One clock over uneven paths](clock.md)
- [Clocks on busy lines](clock-under-queues.md)
- [Wrong clocks in random worlds](clock-bracket.md)
- [Measuring the time on an idle line](idle-line.md)
- [One estimate for the clock](one-clock-estimate.md)
- [A clock that has guessed says so](stated-error.md)
- [Capture time](capture-time.md)
- [No lock by a guess](no-lock-by-a-guess.md)
- [One clock for the feeds that a source leads](lent-clocks.md)

## The source's input

- [Loss on a raw UDP input](input-loss.md)
- [What costs a frame at the source](harm-to-the-picture.md)
- [Two ways in which bad bytes got past the checks](wrong-bytes.md)
- [One number for each picture](numbering-lost-pictures.md)
- [Merging legs from the encoder](legs.md)
- [One ledger of pictures, and the legs that ask it](ledger.md)
- [One line of time for legs, and one count of what is lost](inputs-on-one-line.md)
- [One leg on air, and a cut to any other](one-leg-on-air.md)
- [The failures of one source, sorted by cause](one-source-by-kind.md)
- [A slate is a leg that is open only while it is needed](slate-key.md)
- [Passing inputs and the lead to the next program](passing-inputs.md)
- [One flagged packet hung both sources](stuck-nodes.md)
- [The framer says only what it is sure of](sure-counts.md)
- [The wrong worlds that the rewrite left](wrong-worlds-traced.md)
- [A sweep after the lease: `takeover` and `mixed`](sweep-after-the-lease-takeovers.md)
- [An encoder that looks ahead at a variable rate still loses pictures](look-ahead-at-a-variable-rate.md)
- [A frame's time is its place on the input's line, not its arrival](one-line-of-time.md)

## Two sources

- [Restart, takeover and split brain as one rule](source-succession.md)
- [A lease before signing](lease.md)
- [No coasting](no-coasting.md)
- [Hot and cold standbys](hot-and-cold.md)
- [Either source will do](either-source.md)
- [When the leader's input drops out](input-dropouts.md)
- [Two sources lend each other packets](lent-input.md)
- [Changing encoder only at a keyframe](change-of-encoder.md)
- [Where a takeover's time goes](cost-of-a-takeover.md)
- [The end of a split, on a narrow line](end-of-a-split.md)
- [Why most splits with lagging inputs break a promise](splits-with-lag.md)
- [One deadline from two sources](one-deadline.md)
- [Takeovers on the ledger, and one line of time](source-on-the-ledger.md)
- [Where two streams of frames meet: eleven open cases, by cause](joins.md)
- [The failures of two sources, sorted by cause](two-sources-by-kind.md)
- [Two sources' wrong answers, traced a second time](two-sources-traced.md)
- [What a source spends on each feed](a-sources-cost.md)
- [The leader alone places a slate, after the framer](slate-at-the-leader.md)
- [Who may leave the feed's times in a split, and holes that no gap covers](splits-by-relays.md)
- [Explicit states in `Source`, and why a loan is no leg](source-states.md)
- [One ranking of the two sources](one-ranking.md)
- [A seat belongs to a host](standing-seats.md)

## RTP and HLS numbers

- [The same RTP from any two edges](twins-rtp.md)
- [Who cuts the HLS stream, and what a gap looks like](hls-cuts.md)
- [HLS through a takeover, a split and a restart](hls-takeover.md)
- [RTP and HLS numbers from the encoder's stream](numbers-from-the-stream.md)
- [No count that may be short is signed](numbers-at-signing.md)
- [Twins that compare their channels](twins-compare.md)

## Outputs

- [Pacing](pacing.md)
- [What a late waking should cost](late-wakings.md)
- [Frames lost to a processor that is taken away](taken-processors.md)
- [Keyframes that fall together](keyframes-together.md)
- [One program, or some languages](selection.md)
- [Adverts, languages and captions in HLS](hls-tracks.md)
- [Inputs, outputs and the kernel](outputs-and-the-kernel.md)
- [RIST without librist](rist.md)
- [SMPTE 2022-1 FEC](smpte-fec.md)
- [Other programs' URL options](url-options.md)
- [Two feeds on one port](contested-ports.md)
- [An output that changes feed](channel.md)
- [Passing outputs to the next program](passing-outputs.md)

## Viewers

- [Serving parts faster than nginx, without touching playout](viewer-speed.md)
- [Screens in step](screens-in-step.md)
- [What a programme tells players, and the rest of the HLS rules](programmes.md)
- [Tables for players, and where a decoder can start](tables-for-players.md)

## Plans, rights and controls

- [One file for a tournament](tournament-plan.md)
- [One command changes the tournament](apply.md)
- [Rights, and what a relay's word can do](rights.md)
- [Revocations and controls](controls.md)
- [One log of decisions](log.md)
- [The API is a process of its own, and a visitor like any operator](the-api.md)
- [Rights that commands give lie over the plan](rights-over-the-plan.md)
- [What could leave `control`: older programs did, and the census did not](older-programs-and-named-keepers.md)
- [Answers that hold: old disks, old copies and unseen sources](answers-that-hold.md)
- [Frames name the log](frames-name-the-log.md)
- [Requests and their callers](requests-and-their-callers.md)
- [A schedule whose past does not change](schedule.md)
- [Which server may answer](who-may-answer.md)
- [What follows from a right comes from the table in force](one-table-in-force.md)
- [Work on the log leaves the feeds' turn](work-aside.md)

## Hosts and takers

- [A site's own settings, key and image](local-settings.md)
- [A taker that only speaks SRT or RIST](takers-without-an-edge.md)
- [One SRT port, and takers at hubs](one-srt-port.md)
- [An upgrade that costs no frame](upgrades.md)
- [Upgrades that left a site dark](room-for-an-upgrade.md)
- [Reaching any host through the set](remote-hosts.md)
- [Enrolling by a code](enrolment.md)
- [A host's own troubles](a-hosts-own-troubles.md)

## Reports and the wall

- [What the as-run record stores](as-run-record.md)
- [What a site delivered, and when it is dark](sites.md)
- [Signed statements](statements.md)
- [One account, collected off the feed's thread](one-account.md)
- [The account as a difference of sets](difference-of-sets.md)
- [Converting old records as they are read](old-records-at-the-door.md)
- [A source goes through the entries that it missed](missed-entries.md)
- [A figure that nobody saw is unknown, and known numbers stand](unknown-time.md)
- [The report and the wall against the decoders](report-against-decoders.md)
- [Wrong and missing log lines](gap-lines.md)
- [Telling a dead node from a lost report](telemetry.md)
- [The wall: sites first, and the page remembers nothing](wall.md)
- [Match day on the wall](match-day.md)
- [One page for each cause](paging.md)
- [One judgement of readiness, and a status that says only what it has seen](one-status.md)
- [Black, frozen and silent, from samples](content-checks.md)
- [Blame by record](blame-by-record.md)

## CPU and scale

- [What a relay and an edge cost](cost.md)
- [A feed's own work, against its floor](feeds-floor.md)
- [Checking signatures by tables](signatures-by-tables.md)
- [Wakings, threads and a standby's memory](wakings-and-threads.md)
- [What a relay costs when it gathers by slack](cost-of-a-crowd.md)
- [A relay's cycles, against the floor](sending-path.md)
- [A relay that is past its core](full-core.md)
- [Turning a crowd away](turning-away.md)
- [Five thousand nodes, and the rest at ten times its size](five-thousand.md)
- [Ten thousand sites that start together](ten-thousand.md)
- [One meter for each path](one-meter.md)

## The lab and the tests

- [Measuring real processes, and what virtual machines did to the number](real-runs.md)
- [What the random worlds found](random-worlds.md)
- [Busy lines in the lab](busy-lines-in-the-lab.md)
- [Many feeds in the lab](many-feeds-in-the-lab.md)
- [The floor as a figure of the lab](floor-in-the-lab.md)
- [One rig, and a net in CI](one-rig.md)
- [Tests of real processes on a machine that stalls](stalls-in-tests.md)
- [Breaches on a machine that stalls, and a duel of the sources](breaches-under-stalls.md)
- [Tests that failed now and then](flaky-tests.md)
- [The code against the manuals of what it uses](assumptions.md)
- [An expected failure names its breach](expected-failures.md)
- [A gate that a stalling host cannot fail](steady-clock.md)
- [Assertions that only test builds check](invariants.md)

## Checks and past results

- [An independent check of the promises](independent-check.md)
- [An independent check of the whole tournament](check-of-the-tournament.md)
- [A newcomer follows the manual](newcomer-follows-the-manual.md)
- [Promises that are new or changed since f0c82e3](promises-added.md)
- [The round's last sweep](sweep-of-f59977b.md)
- [The sweep after the second half of the round](sweep-of-518a7b6.md)
- [The results of 518a7b6](results-of-518a7b6.md)
- [The results before 0.5.0](results-before-0.5.0.md)
- [The figures of 0.5.0, run by run](figures-of-0.5.0.md)
- [Broken and repeated pictures, a third time](sources-third-round.md)
- [Changed tests, read by someone who changed none](changed-tests-read.md)
- [Tests for a busy host, read by someone who changed none](busy-host-tests-read.md)
- [The checker and the tests of sources, read by someone who changed none](changed-tests-of-sources.md)
- [The tests of bills, commands and status, and their limits, read by someone who changed none](changed-tests-of-answers.md)
- [The checker, the tests and the limits after coasting ended, read by someone who changed none](changed-tests-after-coasting.md)
- [Changed tests, paging and retention, tried by someone who changed none](changed-tests-of-fleet-and-clocks.md)
- [The changed tests of 0.5.0, its switches, and rights over the plan](changed-tests-of-0.5.0.md)
- [The changed tests of encoders, takeovers and seasons](changed-tests-of-encoders-and-seasons.md)
- [Chained seals](chained-seals.md)
- [Every case on e880e01e](cases-of-e880e01e.md)
- [Legs, standbys and the lease, tried on real processes](sources-on-real-processes.md)
- [A sweep after the legs and the lease](sweep-after-the-lease.md)
- [The sweep after the lease: splits](sweep-after-the-lease-splits.md)
- [One source's input: a size only where it is certain](certain-sizes.md)
- [The input's last wrong answers](last-wrong-inputs.md)
- [The sources' last wrong answers](last-wrong-sources.md)
- [Wrong pictures, traced](wrong-pictures-traced.md)
- [The lease and lent clocks on real processes](lease-and-lent-clocks-on-real-processes.md)
- [First rolls, and votes that a restart forgets](first-rolls-and-forgotten-votes.md)
- [The open simulations after the mends of 0.5.0](open-simulations-recounted.md)

## The manual

- [What the manual leaves out](manual.md), [what cannot be known](what-cannot-be-known.md), and [fine rules](fine-rules.md)
