# Promises that are new or changed since f0c82e3

Drawn from `git diff f0c82e3 55013e2 -- README.md docs CHANGELOG.md` by a model that wrote none of it. It extends the list that the independent checks of `f0c82e3` used; "Was X" names the line of that list which it replaces. docs/results.md is drawn on only through the README.

## Apply, the plan and matches
- **NEW-1** `lockstep apply` puts a plan into force on all running hosts, with the admitting key or an operator's, from wherever a server's UDP port can be reached. It does `plan` and `push` without logins. [docs/operations.md, Changing the tournament; docs/manual/guide.md, 6; CHANGELOG.md, New]
- **NEW-2** An applied plan takes effect everywhere within 5.5 s, costs no frame, and outlasts a lost disk. [docs/promises.md, What is promised]
- **NEW-3** `apply` lists each host's state and version. `--check` only compares. [docs/operations.md, Changing the tournament]
- **NEW-4** `apply` refuses to undo someone else's change without `--force`. [docs/operations.md, Changing the tournament]
- **NEW-5** A host that is down catches up, and one that loses the set goes back. An applied plan holds until the host's own file changes. [docs/operations.md, Changing the tournament]
- **NEW-6** Four recipes work as printed: add a site; replace a host or rotate its key; move a relay; give a last-minute right. [docs/operations.md, Changing the tournament]
- **NEW-7** An applied plan may name files only in `allow_paths`. Only the host's own file sets that and `state_dir`. [docs/configuration.md, A node's file]
- **NEW-8** `[matches.NAME]` has `feeds`, `from` and `until`. Matches arm the alarms, and between its matches a feed is off air. [docs/configuration.md, The plan; CHANGELOG.md, New]
- **NEW-9** `[[rights]]` gives sites, edges, regions or `"*"` either `matches`, from 5 s early, or `feeds` with optional times. [docs/configuration.md, The plan]
- **NEW-10** `{file:PATH}` in a host's or feed's value stands for the secret in that file. [docs/configuration.md, The plan]
- **NEW-11** `plan` renews a key, without changing its secret, if it has under 60 days left or its source's feeds change. It revokes one whose host leaves, changes role, or whose file is missing. Was CONF-4, CONF-5. [docs/configuration.md, The plan; CHANGELOG.md, To upgrade 10]
- **NEW-12** A start or reload that would undo a `lockstep grant` says so, and keeps the rights in force. Was RIGHTS-8. [docs/configuration.md, The plan]
- **NEW-13** A slip in a region's, site's or feed's name is refused. [CHANGELOG.md, Fixed]

## Rights, keys and controls
- **NEW-14** No command, reload, half-spread table or step in one host's date changes a right that nobody named. Rights reach 1,000 edges in seconds. [CHANGELOG.md, Fixed]
- **NEW-15** A command that would change a right that it does not name, or names what the plan lacks, says so and needs `--force`. So do `rights` for a file not made from the rights in force, and `site` for taking rights from an edge that it leaves out. [docs/feeds.md, Rights; CHANGELOG.md, To upgrade 10]
- **NEW-16** Times of rights are UTC by the source's date, or by most hosts' if none shares it. Was RIGHTS-4. [docs/feeds.md, Rights]
- **NEW-17** `operators` get keys that last 90 days or until they leave the plan. Such a key can `apply`, `grant` and control. It cannot admit or revoke, read an applied secret, or use a path that a host does not allow. [docs/security.md, Threat model; docs/configuration.md, The plan]
- **NEW-18** Two hosts with one key both get the feed, the later as `NAME~2`, and an alarm names both addresses. A key may have 3 hosts at each server. Was SEC-4, which docs/security.md still states. [CHANGELOG.md, Fixed; docs/limits.md, Sizes]
- **NEW-19** `off-air` ends by itself once a restarted input has played for 30 s, unless the plan has matches for the feed. While an off-air feed plays, the wall is amber. Was OPS-6. [docs/operations.md, Controls; CHANGELOG.md, Changed]
- **NEW-20** A RIST input with a `secret` takes no feed from a sender without it. [CHANGELOG.md, Security; docs/inputs-outputs.md, URLs]

## The record and the report
- **NEW-21** `report --match NAME` gives the share of a match that each site played. `--json` adds each site's bytes and least time to spare. [docs/operations.md, After the match]
- **NEW-22** Report times are capture times by the leader's date, unless other hosts overrule it. The sums hold when the sources' dates differ or step. [docs/operations.md, After the match; CHANGELOG.md, Fixed]
- **NEW-23** Frames that no source numbered are counted by time and stamps. No input is a gap of 0 frames (`no_input_seconds`, `no_input_frames`), unless the source finds that pictures were lost; those are counted. Was REPORT-4. [docs/operations.md, After the match; CHANGELOG.md, Fixed]
- **NEW-24** `unrecorded_seconds` is time owed while the site was down, never came, is still cut off, or its record is lost. Up to 10 s (`joining_seconds`) are not owed, nor anything before the site or its right began. Was REPORT-5. [docs/operations.md, After the match; CHANGELOG.md, To upgrade 14 and Fixed]
- **NEW-25** Every source, however many, keeps every edge's record. One that was away catches up from the others, on about two hours of 60 sites. Collecting does not hold up the feed. Was STORE-5. [docs/operations.md, After the match; CHANGELOG.md, Fixed]
- **NEW-26** The report's remarks name damaged input, and any time that its record lacks. Naming several nodes' files or folders fills it, and nothing is counted twice. [docs/operations.md, After the match]

## The wall, health, alerts, log and doctor
- **NEW-27** The wall, `status` and the metrics give the report's counts, since `counted_since`. `≤` includes unrecorded frames. [docs/operations.md, During the match; docs/status.md, The status port; CHANGELOG.md, Fixed]
- **NEW-28** A planned site that never came is shown, as `absent`. A region that is cut off is one alarm, within about 2 s. Trouble comes first. [docs/status.md, The status port; docs/operations.md, During the match; CHANGELOG.md, Fixed]
- **NEW-29** The alignment is amber above 16 ms, and grey while it assumes even paths. Was WALL-4. [docs/operations.md, During the match]
- **NEW-30** A source that restarts refills timelines from the others. Was part of STATUS-3. [docs/status.md, The status port]
- **NEW-31** `/health` also fails at an edge whose source has no input, and within 1 s of an edge's going dark on air. Was STATUS-4, STATUS-5. [docs/status.md, The status port; docs/promises.md, What is promised]
- **NEW-32** A site that is shut down on air raises `LockstepSiteDark`, unless it is out of the plan or revoked. [CHANGELOG.md, To upgrade 14]
- **NEW-33** `lowest_latency_ms` is a cautious estimate of the least latency that holds if a relay dies. It counts keyframes, thin lines and shared uplinks. Status shows the rate that travels. [docs/status.md, The status port; CHANGELOG.md, New and Changed]
- **NEW-34** New log events: `input_without_pictures`, `clock_waiting`, `clock_unsteady`, `clock_step` with `cause`, `plan_applied`, `plan_refused`, `change_lost`, `duplicate_node`, `renamed`, `host_dropped`, `host_throttled`, `offload_broken`. URLs that look alike are numbered (`#2`). [docs/status.md, The log; docs/inputs-outputs.md, URLs]
- **NEW-35** The doctor names a card that does not segment UDP. [CHANGELOG.md, Changed]

## Sources
- **NEW-36** With the leader's encoder, a standby signs each frame that the leader fails to deliver, under the same name. A leader that dies or stalls seldom costs a frame; a starved or thin one can cost edges on busy lines a second. Was SOURCE-1, SOURCE-2. [docs/redundancy.md, A second source; docs/architecture.md, Sources]
- **NEW-37** The lead passes within about a second, when nodes that hear the standby lack the leader's frames too. With two encoders it also passes for a stall or a thin line. [docs/redundancy.md, A second source; docs/architecture.md, Sources; CHANGELOG.md, New]
- **NEW-38** A source's fault, even a thin line or a starved host, costs at most 12 frames. Another encoder starts at its next keyframe. Was SOURCE-3, SOURCE-4. [docs/promises.md, What is promised]
- **NEW-39** An edge that starts just after a takeover plays at once, at any latency. An encoder that restarts within 0.6 s does not have its first tables played twice. [CHANGELOG.md, Fixed]
- **NEW-40** A source's status and clock messages leave room for the feed, also with 5,000 nodes. [CHANGELOG.md, Changed]

## Clocks
- **NEW-41** An edge plays only while locked: from when its removable error is under 6 ms until it passes 8 ms. After waiting 6 s it logs why. Was CLOCK-5. [docs/clocks.md, When an edge plays]
- **NEW-42** A whole feed locks in 4 to 6 s, or 9 in heavy jitter; a later node in 1 or 2 s. A restarted process is locked at once, if down under 10 s with no jump of the date. Was CLOCK-5, CLOCK-6. [docs/clocks.md, When an edge plays]
- **NEW-43** A host that reboots or wakes from suspension locks by the least delays that peers remember; behind a queue one direction must first prove clear. A node cut off or paused for 25 s measures again. Was CLOCK-9. [docs/clocks.md, When an edge plays]
- **NEW-44** A lone source that reboots takes the time from its neighbours or encoder, and waits 3 s or as long as a queue hides the time. Sites do not play early or late together. Was CLOCK-11. [docs/clocks.md, When an edge plays; CHANGELOG.md, Fixed]
- **NEW-45** A route change, a satellite line's step, a suspended host or the source's replacement puts no site out of step. Was CLOCK-10. [docs/clocks.md, When an edge plays; CHANGELOG.md, Fixed]
- **NEW-46** If near and far paths disagree, the edge goes by the middle and raises an alarm. If an oscillator jumps or strays twice in 10 s, the edge stops until it is steady. [docs/clocks.md, When an edge plays]
- **NEW-47** A frame may be 8.35 ms late less the clock's error, and always 4 ms. The host must run the edge within 7 ms, or 4 ms if its clock is poor. Was CLOCK-1, IO-14. [docs/inputs-outputs.md, The decoder; docs/limits.md, When the promises hold]

## Network
- **NEW-48** 99.9% needs a latency of at least every edge's `lowest_latency_ms`, and up to 3.5 feeds on a far edge's line at low latency. Was NET-1, NET-3. [docs/limits.md, When the promises hold]
- **NEW-49** Null packets and predictable headers are left off the wire, and restored bit for bit. [CHANGELOG.md, New; docs/protocol.md, The stream]
- **NEW-50** Lines are measured before they are full, and a server finds out when its own narrows. Room and pace allow for a slate's end. A sick relay gives up its seat at the source. A relay with many feeds states its room. [CHANGELOG.md, Changed and Fixed]
- **NEW-51** A stalled interface holds up no other. Nodes outlast a driver that loses segmented sends, a broken NAT entry, a limit on threads, a read-only disk and crowds of idle connections. They name the host when it drops packets or throttles them. [CHANGELOG.md, Fixed]
- **NEW-52** A line sends from the address that the kernel would pick. A full link table takes its own members back. The unit waits for no line. An edge tries a silent peer from new ports, after 20 s if `listen` is set. [CHANGELOG.md, Fixed; docs/configuration.md, A node's file]
- **NEW-53** A relay's core holds about 700 children at 8 Mbps, or 450 without segmentation, and turns away the rest. Was LIMIT-8. [docs/redundancy.md, Sizing]

## Inputs, outputs and twins
- **NEW-54** A killed edge leaves no partial frame at a decoder: each unpaced UDP or RTP output has a `frame-finisher` process, unless that is killed too. [CHANGELOG.md, Fixed; docs/limits.md, What else costs frames]
- **NEW-55** A paced output sends a constant-rate feed in full datagrams, each with its own RTP stamp; only one beside a gap is short. `fill=1` keeps the rate through gaps. Twins need the same `pace`. [docs/inputs-outputs.md, Keeping decoders in step]
- **NEW-56** RTP datagrams never step back, and keep the encoder's stamps (its DTS). The sequence may jump forward if a source that cannot hear the other loses input or restarts. Was TWIN-1. [docs/promises.md, What is promised; docs/redundancy.md, Two hosts at a site]
- **NEW-57** Every transport follows a name or interface that changes, uses the family that has a route, hears only its own interface, and answers from the address that was called. A quiet input stays in its group. [CHANGELOG.md, Fixed; docs/inputs-outputs.md, URLs]
- **NEW-58** A datagram that the host refuses does not close its output. Outputs use offload only with `offload=1`. `localport`, `ttl`, `tos` and `dscp` hold for all transports. [CHANGELOG.md, Fixed and To upgrade 12; docs/inputs-outputs.md, URLs]
- **NEW-59** An SRT sender's backlog goes by its stamps, and what is overdue is skipped, not played late. An SRT input holds any latency that its URL states. A refused call is blamed on its real cause. [docs/inputs-outputs.md, The encoder; CHANGELOG.md, Fixed]
- **NEW-60** `check` refuses SRT and RIST options that would be ignored. SRT's `timeout` takes effect, `fc` and buffer sizes only raise ours, and RIST's `buffer` is in ms. [CHANGELOG.md, To upgrade 11; docs/inputs-outputs.md, URLs]
- **NEW-61** A RIST output does not leak, and notices a dead receiver. A RIST input takes GStreamer's first seconds. [CHANGELOG.md, Fixed]
- **NEW-62** A leg gives way after 600 ms without pictures. Pictures that stop for a second raise an alarm. Lost AV1 pictures are counted one by one. Was IO-10. [docs/inputs-outputs.md, Two legs and Damage; CHANGELOG.md, Fixed]
- **NEW-63** TR 101 290 counts cover priorities 1 and 2 but PCR accuracy, with DVB's audio, the TOT, PTS and CAT, and do not blame the stream for the network's jitter. Was IO-11. [docs/inputs-outputs.md, Damage; CHANGELOG.md, Fixed]

## Viewers
- **NEW-64** `/TOKEN/watch` shows each picture `viewers.delay` (300 ms to 5 s) after its deadline, so all screens show the same picture. The wall's pictures play the same way. [docs/viewers.md, Screens in step; CHANGELOG.md, New]
- **NEW-65** A token signed with one of `viewers.signing_keys` opens only its named feeds or programmes, until its Unix time. [docs/viewers.md, Signed tokens]
- **NEW-66** `/TOKEN/programmes/NAME/` serves the listed feeds as a multivariant `live.m3u8` or `watch`. [docs/viewers.md, top]
- **NEW-67** Segments are as long as the longest group, and at least 0.9 s. The target duration allows for two groups, and rises with them. Was VIEW-6. [docs/viewers.md, HLS]
- **NEW-68** HLS numbers follow the encoder's stamps and never step back. Sources that cannot hear each other agree, unless one and the encoder both restart. A part whose bytes may differ gets another name. Was VIEW-7. [docs/viewers.md, HLS; CHANGELOG.md, Changed]
- **NEW-69** A source's restart or loss of input leaves a hole, and the numbers go on. Another encoder gives a discontinuity and much higher numbers. Was VIEW-9. [docs/viewers.md, HLS]
- **NEW-70** A cache may be keyed without the token, which `access`, beside each file, checks. `time` and errors are never cached. [docs/viewers.md, Behind a proxy or CDN]

## Upgrade, the lab and figures
- **NEW-71** The wire is version 3, and old and new nodes refuse each other. Keys, node files, controls, revocations and records open as they are, apart from the listed steps. The package no longer needs librist. Was UPGRADE-2, PACK-7. [CHANGELOG.md, To upgrade]
- **NEW-72** The lab prints each world's floor, finds the least latency that holds, and judges RTP and HLS numbers. The audit takes 8 minutes. [docs/lab.md; docs/promises.md, top]
- **NEW-73** On 1,000 machines, with a relay and the source dying and a region cut off, twin sites missed 1 frame of 4.1 million and were within 7.6 ms. At 380 ms, 10% loss and 400 ms latency, 3 and 0 of 18,000 were missed. Was PROOF-3, PROOF-7. [README.md, How it does]

## New places where the documents promise less
- **NEW-LESS-1** Lost, mistimed and, rarely, wrong frames remain when sources and their encoder fail together. [README.md, Main limits; docs/limits.md, top]
- **NEW-LESS-2** Two sources whose inputs are held up differently put sites that far apart. [docs/limits.md, What else costs frames]
- **NEW-LESS-3** A reboot behind a queue, in heavy jitter or on a satellite line can wait far longer than 2 s. With a queue and over 15 ms of jitter an edge can be 25 ms wrong. [docs/limits.md, What else costs frames]
- **NEW-LESS-4** A sudden crowd, or any overload with many feeds, can cost a relay's earlier children frames. Lines of two to four feeds often lose frames in over 15 ms of jitter. [docs/limits.md]
- **NEW-LESS-5** A rising target duration breaks the HLS rules. Edges number segments apart if the encoder restarts while a source has neither input nor its peer. [docs/viewers.md, HLS]
