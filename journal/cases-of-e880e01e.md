# Every case on e880e01e

A redesign shows that it lost nothing by comparing its own run with this one. The scripts ran on the rigs of that commit, and are
named here by their later paths. Each ran once, with no argument, so the variants that `open.txt` lists by an argument are not here.

**The machine was not quiet.** It has 32 virtual processors. Fourteen cases ran at once, from 13:01 to 13:29 UTC on 8 January 2027,
beside builds at idle priority. The load average was 5 near the start and 42 at the end. A few short real-time runs, which were
kept to six processors, overlapped with it.

| | ran | passed |
| --- | --- | --- |
| mended | 447 | 443 |
| open | 47 | 3 |
| open, from the latest independent check | 23 | 0 |

The open ones that passed are `reboot-after-download-stays-dark`, `steady-queues-pass-for-a-route` and
`reconnected-standby-repeats`. They passed in a second run as well, so they do not show their bugs reliably.

## The mended ones that failed

```text
alerts/break-raises-was-down.py FAIL: rome was dark for 0.0 s of the second match; 16 s into it these alerts fire: [('LockstepFramesMissed', 'rome')]; the report has 6.267 s unrecorded
clocks/old-queue-hides-new-route.py FAIL: seconds to playing: {'one': 38.6, 'two': 20.9}; frames over 16.7 ms off: {'one': 0, 'two': 0}
decisions/old-plans-rights-refused.py FAIL: could not judge: LOCKSTEP_OLD must name the program of f0c82e3
viewers/cut-ends-lone-edges-players.py FAIL: ffmpeg has ended, and showed 0 pictures in the last 12 s; live.m3u8: 300 pictures, 0 errors; playlist served, each second: +++++++++++++++++
```

Three of them ran again, one at a time on six processors, while other builds and tests kept the machine's load at 21 to 42.
`old-plans-rights-refused` did not, because it needs a build of f0c82e3, and there was none.

```text
alerts/break-raises-was-down.py PASS: rome was dark for 0.0 s of the second match; 16 s into it these alerts fire: []; the report has 6.267 s unrecorded
clocks/old-queue-hides-new-route.py PASS: seconds to playing: {'one': 21.3, 'two': 21.0}; frames over 16.7 ms off: {'one': 0, 'two': 0}
viewers/cut-ends-lone-edges-players.py FAIL: ffmpeg has ended, and showed 0 pictures in the last 12 s; live.m3u8: 300 pictures, 0 errors; playlist served, each second: +++++++++++++++++
```

`cut-ends-lone-edges-players` passed in a third run, on the new rig. Its cut of 6 s is probably right at the three target durations after
which an edge refuses its playlist; that was not confirmed. Later, at a load of 70 to 100, five more mended cases failed on these same
rigs; [one-rig.md](one-rig.md) names them.

## The whole run

```text
account/added-early-output-charged.py (open) FAIL: the decoder's first frame came 0.10 s after the reload; its row has 222 played, 0 missed and 2.509 s unrecorded
account/all-hosts-down-not-in-report.py PASS: rome's decoder got 700 of 1350 frames; the sealed report says played 526, missed 0, unrecorded 27.467 s, which is 45.0 of 45 s, with the remarks ["final: no source's record here covers 2027-01-08T13:02:00.077Z to 2027-01-08T13:02:27.491Z; name another source's, or the edges' own"]
account/audio-loss-not-in-report.py PASS: the decoder lacks 514 packets of sound; the report (sealed) has 0 missed, 0 gaps, 0.0 s spoiled; the source logged ['rtp://127.0.0.1:5000: TR 101 290 errors: 2 continuity']
account/claim-before-death-hides-outage.py PASS: rome's decoder got 388 of 1050 frames; the sealed report says played 304, missed 0, unrecorded 24.895 s, which is 35.0 of 35 s, with the remarks ["final: no source's record here covers 2027-01-08T13:02:40.957Z to 2027-01-08T13:03:04.895Z; name another source's, or the edges' own"]
account/copy-while-running.py PASS: 0 of 10 unchanged copies were called edited or gave no report
account/corrected-date-billed-as-outage.py (open) FAIL: the feed ran for 36 s, and rome's decoder lacks 163 frames; the report has 744 played and 3610.933 s unrecorded
account/cut-in-break-report.py PASS: the other site played 840 frames, and this one 0; its report says {'frames_played': 0.0, 'frames_missed': 0.0, 'unrecorded_seconds': 14.0}, and leaves out 0
account/cut-off-slate-bills-the-break.py PASS: oslo, which never failed, played 719 frames and has 0.0 s unrecorded
account/cut-off-source-excuses-extra-time.py PASS: rome was dead for 12 s of the match; its row has 1094 of 1500 frames played, 0 missed and 13.533 s unrecorded
account/cut-off-source-owes-withdrawn-match.py PASS: rome had no right and got 0 bytes; the report of the 28 s match charges it 0.0 s unrecorded
account/cut-record-is-sealed.py PASS: whole: {'frames_played': '151', 'frames_missed': '239', 'unrecorded_seconds': '0.000', 'record': 'sealed', 'exit': 0, 'remarks': ''}; afterwards: {'frames_played': '117', 'frames_missed': '0', 'unrecorded_seconds': '9.078', 'record': 'unchecked', 'exit': 0, 'remarks': 'copy/2027-01-08.1.fe0682c3.v3.jsonl: it was copied while source wrote it, or cut: it ends at 2027-01-08T13:04:30.047Z, and went on until 2027-01-08T13:04:58.377Z'}
account/date-put-right-at-restart.py PASS: the decoder got 3941 frames; the report says {'frames_played': 3665.0, 'frames_missed': 0.0, 'unrecorded_seconds': 8.933}
account/dead-source-owes-time-without-right.py PASS: of 21 s off air in which oslo had no right, 0.0 s are unrecorded; the wall has 0.0 s in all
account/deaf-receiver-counts-as-played.py (open) FAIL: the decoder lacks 450 of 840 frames; the report has 841 played, 0 missed and 0.0 s unrecorded; the edge logged 0 warnings of its output
account/dropped-feed-loses-last-entries.py PASS: the decoder got 494 frames; venue reports 494 played, 0 missed and 0.0 s unrecorded; spare reports 494 played, 0 missed and 0.0 s unrecorded
account/dropped-feed-srt-tail-counts-as-played.py (open) FAIL: the decoder got 236 frames; its row has 297 played and 0 missed; 0 frames are logged as output_gap
account/dropped-feed-still-owed.py PASS: the feed was out of the plan five times for 6 s, and oslo has 0.0 s unrecorded
account/early-outage-counts-as-joining.py PASS: rome has 10.233 s unrecorded in the whole, and 1.183 + 9.05 s in its two parts; joining 0.0 s, and 0.0 + 0.0 s
account/early-output-charged-after-removal.py PASS: the output that was taken away 14 s before the freeze has 381 played, 0 missed and 0.0 s unrecorded; its host has 89 missed and 0.0 s unrecorded
account/end-of-match-in-no-column.py PASS: of a match of 12 s, the columns hold {'oslo': 12.0, 'rome': 11.97}
account/feed-dropped-with-leader-is-owed.py PASS: the feed was out of the plan for 25 s, and oslo has 1.386 s unrecorded and 0 frames missed
account/feed-out-of-plan-is-owed.py PASS: oslo, which never failed, has 0.0 s unrecorded of studio, and played 973 frames
account/frozen-edge-billed-between-matches.py PASS: rome's decoder got 368 frames fewer than oslo's, which has the same rights; the report says that it missed 338: {'this host woke too late': 338}
account/frozen-edge-erases-loss.py PASS: a sound site played 660 frames, and the cut one 0; its report says {'frames_played': 0.0, 'frames_missed': 660.0, 'unrecorded_seconds': 0.0}, and leaves out 0; from the source's record alone it says {'frames_played': 0.0, 'frames_missed': 660.0, 'unrecorded_seconds': 0.0}
account/frozen-source-counts-loss-twice.py PASS: the encoder made 570 frames while the source was away; rome is reported to have missed 538
account/host-moved-to-another-site.py PASS: `site` exited with 1 and said 'nothing was changed, since a host can be at only one site:'; 5 s later, in 3 s, the moved host got 269780 bytes, and oslo-1 269780
account/late-encoder-billed-as-site-down.py PASS: oslo has 14.66 s of no input, 0.0 s unrecorded, 0.307 s joining and 1 gaps; rome has 14.681 s of no input, 0.32 s unrecorded, 0.0 s joining and 1 gaps
account/late-encoder-not-in-match-report.py PASS: the report says played 391, missed 0, 1 gaps, no input 11.734 s, unrecorded 0.267 s, and leaves out -0.0 s of 25
account/match-end-drops-record.py PASS: oslo got 600 of 600, and is reported as 600 played, 0.0 s unrecorded, 100.0% available; rome got 600 of 600, and is reported as 600 played, 0.0 s unrecorded, 100.0% available
account/match-without-source-is-not-owed.py PASS: of the match's 15 s, oslo has 0 frames played, 0 missed, 15.0 s unrecorded and 0.0 s joining; rome has 0 frames played, 448 missed, 0.0 s unrecorded and 0.0 s joining
account/moved-host-bills-new-site.py PASS: oslo's decoder got 521 frames and rome's 0 bytes; the report bills oslo for 521 (0.0 s unrecorded), and rome, which never had a right, for 0
account/moved-host-false-unrecorded.py PASS: rome's decoder lacks 7 frames; the report's unrecorded seconds are {'italy': 0.0, 'oslo': 0.0, 'rome': 0.0}
account/new-sites-outage-goes-to-old-name.py PASS: south's only host was dead for 12 s; each site's frames played and seconds charged are {'rome': (207, 0.0), 'south': (720, 13.767)}
account/new-timeline-billed-as-missed.py PASS: at the meeting oslo's decoder lacked 30 frames, and oslo logged 45; in all it lacked 317 of 2760, and the report has 2288 played and 0 missed
account/no-output-billed-as-played.py PASS: the decoders got 114 of 450 frames; the report says played 114, missed 336, unrecorded 0.0 s; the wall said '1 of 1 site is not playing'
account/off-air-night-is-owed.py PASS: played 978, missed 0, unrecorded 1.110 s, sealed;
account/old-day-removed-hides-outage.py PASS: rome's decoder lacks 571 of 900 frames; the sealed report says played 329, missed 0, unrecorded 19.054 s, remarks [], and leaves out -0.0 s
account/old-disk-report.py PASS: of 4200 frames the decoder missed 249; the report says {'frames_played': 3351.0, 'frames_missed': 249.0, 'unrecorded_seconds': 10.0}, and leaves out 0
account/old-format-file-overrides-seal.py PASS: missed 148, sealed, exit 0 became missed 148, unsealed, exit 0
account/other-nodes-file-is-sealed.py PASS: missed 157, unrecorded 0.0 s, sealed, exit 0 became missed 157, unrecorded 0.0 s, sealed, exit 0
account/outputs-share-a-name.py PASS: 600 frames were made; the outputs' rows say played [600, 600], sealed; the edge's record grows by 789 kB an hour
account/paused-source-hides-outage.py PASS: of 28 s on air, rome's decoder lacks 840 frames; the report has 0 missed and 28.0 s unrecorded (35.467 s in the whole run)
account/power-off-after-off-air-bills-the-break.py PASS: of 23 s that were off air, with no host and no encoder running, rome has 0.0 s unrecorded
account/power-off-after-on-air-hides-outage.py PASS: of 18 s on air, rome's decoder lacks 540 frames; the report has 0 missed and 18.0 s unrecorded
account/quick-restart-not-in-report.py PASS: the decoder lacks 56 of 2160 frames; the report says 2105 played, 0 missed, 0.933 s unrecorded, 0.0 s joining and 0.0 s spoiled
account/readmitted-site-is-charged.py PASS: rome was out of the plan for 20 s, and is charged 0.2 s: missed {'cut off from the feed': 6}, unrecorded 0.0 s
account/removed-site-loses-last-entry.py PASS: oslo's decoder got 403 frames with no gap; the report has 390 played and 0.437 s unrecorded
account/removed-site-still-charged.py PASS: for 22 s of the second match, the sealed report has these frames played and seconds unrecorded: {'oslo': (660, 0.0), 'rome': (0, 0.0)}
account/renamed-site-is-charged.py PASS: the decoders got 840 of 840 frames; the report has nord 627 played and 0.0 s unrecorded, north 213 played and 0.0 s unrecorded
account/renewal-seals-foreign-file.py PASS: record and exit: at first ('sealed', 0); with the other node's file ('edited', 1); afterwards ('edited', 1)
account/replaced-host-outage-is-excused.py PASS: oslo was dark for 23.3 s, of which the report has 24.1 s; the wall said '1 of 2 edges is not playing' (error)
account/replaced-output-is-charged.py PASS: the host has 0.0 s unrecorded; its outputs have these frames played and seconds unrecorded: {'udp://127.0.0.1:6000': (570, 0.0), 'udp://127.0.0.1:6001': (623, 0.0)}
account/report-at-withdrawal.py PASS: decoders at e0, e1, e2, e3, estays got [562, 713, 867, 1018, 1200]; by the source's record [562, 713, 867, 1018, 1200]; by all records [562, 713, 867, 1018, 1200]
account/report-before-right.py PASS: decoders at ebegins, eends, eends2, ealways got [1816, 1603, 1303, 2400]; by the source's record [1816, 1603, 1303, 2400], unrecorded [0.0, 0.0, 0.0, 0.0] s (at most 4); by all records [1816, 1603, 1303, 2400], unrecorded [0.0, 0.0, 0.0, 0.0] s (at most 4)
account/restart-owes-abandoned-match.py PASS: oslo played 535 frames until off-air, and has 2.119 s unrecorded
account/restart-swaps-output-names.py PASS: one decoder got 889 of 900 frames and the other none; the report has as played and missed {'srt://127.0.0.1:9000': (893, 0), 'srt://127.0.0.1:9000 #2': (0, 800)}
account/restarted-source-forgets-dead-site.py PASS: for 20 s in which rome was off and had the right, the report says played 0, missed 0, unrecorded 20.0 s
account/restore-skips-longer-file.py PASS: frames played, record, exit: the backup (901, 'sealed', 0); the node after the restore (901, 'sealed', 0); the backup after the next backup (901, 'sealed', 0)
account/restore-while-running.py PASS: the first match had 961 frames played, sealed, exit 0; just after the restore 961, sealed, exit 0; 17 s later 961, sealed, exit 0
account/restored-record-hides-lost-match.py PASS: rome's decoder got 445 of the match's 751 frames; the sealed report says played 299, missed 0, unrecorded 0.0 s, which is 10.0 of 25 s, with the remarks ["final: no source's record here covers 2027-01-08T13:14:10.000Z to 2027-01-08T13:14:35.000Z; name another source's, or the edges' own"]
account/returned-site-down-is-excused.py PASS: the wall has oslo as 'absent' and says '1 of 2 edges is not playing' (error); the metrics have it as down: True; unrecorded seconds of 15: 15.0
account/returning-outputs-swap-names.py (open) FAIL: one decoder got 538 of 600 frames and the other none; the report has as played and missed {'srt://127.0.0.1:9000': (267, 271), 'srt://127.0.0.1:9000 #2': (272, 175)}
account/revoked-key-seals.py PASS: the source lists 2 revocations; oslo's decoder got 0 bytes in that time; the report exited with 0 and says played 477, unchecked
account/revoked-site-loses-last-second.py PASS: frames that each decoder got, and that the report has as played, missed and unrecorded: {'lima': (285, 202, 0, 87), 'oslo': (347, 264, 0, 85), 'rome': (406, 321, 0, 87), 'sofia': (467, 414, 0, 55)}
account/right-returns-unrecorded.py PASS: oslo's decoder lacks 607 of 1020 frames; the report says played 391, missed 0, unrecorded 20.967 s, sealed, and leaves out -0.0 s
account/rotated-key-confuses-recall.py PASS: for 15 s in which rome was off and had a good key and the right, the report has 15.0 s unrecorded
account/rotated-key.py PASS: the old key got 0 bytes; oslo played with its new key: True; rome plays on: True
account/rotated-site-down-is-excused.py PASS: the wall has {'lima': 'live', 'oslo': 'absent', 'rome': 'absent'} and says '2 of 3 edges are not playing'; the metrics have ['oslo', 'rome'] as down; unrecorded seconds of 15: {'oslo': 15.0, 'rome': 15.0}
account/silence-from-off-air-misses-nothing.py PASS: rome's decoder lacks 542 frames; the sealed report says missed 538 {'no word from the source': 537, 'this host woke too late': 1}, unrecorded 0.0 s, no input 0.0 s
account/site-never-came.py PASS: with lima not playing, wrong at first: []; after the source's restart: []
account/source-down-at-kick-off-excused.py PASS: oslo's decoder lacks 540 of 1050 frames; the sealed report says played 510, missed 0, unrecorded 18.025 s, remarks ["final: no source's record here covers 2027-01-08T13:17:46.000Z to 2027-01-08T13:18:04.024Z; name another source's, or the edges' own"], and leaves out -0.0 s; rome played 510, missed 537, unrecorded 0.0 s
account/source-outage-not-in-match-report.py PASS: oslo's decoder lacks 601 of 1050 frames; the sealed report says played 449, missed 578, unrecorded 0.76 s, remarks [], and leaves out 0.0 s; rome missed 601
account/span-hides-absence-without-input.py PASS: oslo and rome have [28.85, 33.083] s unrecorded in the whole, and [28.9, 33.1] s in its parts [[4.26, 9.966], [20.0, 20.0], [4.591, 3.117]]
account/srt-outage-not-in-report.py PASS: caller: the decoder got 363, the report says 363 played and 358 missed; listener: the decoder got 356, the report says 356 played and 365 missed
account/srt-tail-counts-as-played.py PASS: the decoder got 569 of 660 frames; its row has 570 played, 0 missed and 0.0 s unrecorded; 91 frames are logged as output_gap
account/stale-output-list-excuses-outage.py PASS: the decoder on port 6001 lacks 151 frames; the report has 151 missed for the host, and by port {'6000': 0, '6001': 151}
account/stuttering-encoder-billed-as-site-down.py PASS: the encoder paused for 4.5 s in all; the report has no input 4.503 s, 5 gaps, spoiled 4.503 s, missed 0, unrecorded 0.0 s
account/twin-killed-billed-as-missed.py PASS: the site's decoders lack 7 frames; the report of all records says missed 0 (), unrecorded 1.433 s, sealed
account/wrong-date-counts-twice.py PASS: the edge played again [1.6, 1.6] s after the restarts, and logged 0 times that a key has expired
alerts/alerts-between-matches.py PASS: ten hours before the feed's match, these alerts fire: []
alerts/alerts-key-without-right.py PASS: LockstepKeyExpiring fires for ['oslo', 'rome']; all nodes run: True
alerts/alerts-site-named-host.py PASS: with one host dead the site plays: True, and the critical alerts are []; with both dead they are ['LockstepSiteDark', 'LockstepSiteWasDown']
alerts/alerts-stopped-site.py PASS: after 45 s of dark the alerts for oslo, firing or pending, are ['LockstepSiteDark', 'LockstepSiteWasDown']; the wall says "1 of 2 edges is not playing"
alerts/break-raises-was-down.py FAIL: rome was dark for 0.0 s of the second match; 16 s into it these alerts fire: [('LockstepFramesMissed', 'rome')]; the report has 6.267 s unrecorded
alerts/cut-off-standby-silences-overrun.py PASS: on air, with rome dead for 22 s, these alerts fire: [('LockstepNodeSilent', 'rome'), ('LockstepSiteWasDown', 'rome')]
alerts/dead-source-shown-off-air.py PASS: 12 s into the match the wall says '1 of 2 feeds is in trouble; no answer from 1 port' (error), and of the feed 'No source of this feed answers' (error)
alerts/doctor-before-first-edge.py PASS: the edge plays; the doctor exited with 0 and said nothing BROKEN
alerts/doctor-before-the-right.py PASS: the edge plays once it has the right; the doctor exited with 0 and said nothing BROKEN
alerts/doctor-other-feed.py PASS: lagos plays, and its doctor says nothing BROKEN; quito got 0 bytes, and its doctor says nothing false
alerts/freeze-blamed-on-source.py PASS: frozen for 420 frames, the edge logged {'no word from the source': 41, 'this host woke too late': 421}; its twin {'no word from the source': 57}
alerts/half-time-arms-the-break.py (open) FAIL: 25 s after the match, these alerts fire: [('LockstepNodeSilent', 'rome'), ('LockstepSiteWasDown', 'rome')]
alerts/idle-relay-dies-unseen.py PASS: 15 s after relay-2 (idle) was killed the wall has it as silent, severity warning, and says ['relay-2 is not answering; others have taken over its work']; its lockstep_site_up is ['0']
alerts/lumps-blamed-on-host.py PASS: 0 of 960 frames missing, 0 foreign bytes, delay 1200/1200/1201 ms (min/median/max); the edge says that it woke too late for 0
alerts/lumpy-feed-false-stalls.py PASS: 0 frames in gaps; /health failed 0 times of 200; 0 stalls logged; the wall: edge live 1 ms 0.0% 0 931 ms 110 ms 0.1 ms source; the report of 10 s: 314 played, 0 missed, 0.000 s unrecorded
alerts/no-stall-after-restart.py PASS: in 15 s without the feed the edge logged 1 stalls, among ['output_open', 'stall', 'started', 'status_port', 'trouble']
alerts/off-air-feed-hides-dark-edge.py PASS: 4 s after the edge went dark, /health is 503 no_input
alerts/off-air-slate-raises-alerts.py (open) FAIL: 28 s after off-air said Done, these alerts fire: [('LockstepNodeSilent', 'rome'), ('LockstepSiteWasDown', 'rome')]
alerts/off-air-source-stopped.py PASS: for a span that was wholly off air the report says missed 0, gaps 0, spoiled 0.000 s, unrecorded 0.000 s (), sealed
alerts/planned-relay-down-unseen.py PASS: relay-3's state, alarm and metric of being down were ('silent', True, True), and are now ('absent', True, True)
alerts/reload-output-false-dark.py PASS: the decoders lack 0 frames; the report says missed 0 (), spoiled 0.000 s; /health failed for about 0.0 s, and the wall said 'not playing' for 0.0 s
alerts/restart-after-break-mutes-was-down.py PASS: rome was down for 5.3 s of the second match; 24 s later these alerts fire: ['LockstepSiteWasDown']
alerts/restarting-edge-raises-no-alert.py PASS: the decoder was dark for 12.7 s; the critical alerts that ever fired for it are ['LockstepSiteWasDown']; 6 s after the last outage the wall said "The edge is playing, with gaps", seen_by_viewers True
alerts/stopped-edge-logs-cut-off.py PASS: 0 of 306 logged frames are put down to being cut off
alerts/viewers-hide-dead-decoder.py PASS: in 10 s the decoder got 0 bytes and there was no viewer; the report says played 0, missed 300, sealed; /health passed 10 of 10 times; the wall said '1 of 1 edge is not playing'
clocks/back-on-a-longer-route.py PASS: seconds from being back to playing: {'restarted': 4.1, 'cut': 2.3}; skew 0.8 ms
clocks/leaders-clock-jumps.py PASS: ena at 10 s: 0 missed, 0 off by up to 1 ms; eeu at 10 s: 0 missed, 0 off by up to 1 ms; ena at 22 s: 0 missed, 0 off by up to 1 ms; eeu at 22 s: 0 missed, 0 off by up to 1 ms; ena at 34 s: 1 missed, 0 off by up to 3 ms; eeu at 34 s: 1 missed, 0 off by up to 3 ms
clocks/longer-uneven-route-goes-dark.py PASS: of 2621 frames the edges missed {'running-1': 0, 'running-2': 0, 'restarted': 0}; their last frames came at {'running-1': 84, 'running-2': 84, 'restarted': 84} s
clocks/old-queue-hides-new-route.py FAIL: seconds to playing: {'one': 38.6, 'two': 20.9}; frames over 16.7 ms off: {'one': 0, 'two': 0}
clocks/reboot-after-download-stays-dark.py (open) PASS: the edge was back 4.5 s after its boot, with a skew of 1.0 ms
clocks/reboot-after-new-route-stays-dark.py PASS: the edge was back 29.1 s after its boot, with a skew of 0.8 ms
clocks/restart-after-new-route-dark.py PASS: seconds to playing, by seconds from the move to the restart: {2: 1.3, 2.5: 1.3, 3: 1.3, 4: 1.3}
clocks/restart-behind-upload.py (open) FAIL: 4 of 30 restarts took over 2 s, slowest {'e300': 2.6, 'e100': 1.74, 'e50': 1.37}; skew 7.9 ms (at most 16.7); all edges played 4831 of 6701 frames
clocks/restart-on-second-line-steps-wrong.py PASS: from 6 s after the restart, delays were 1199.6 to 1200.6 ms, and sites up to 0.9 ms apart; rome logged clock_step 0 times
clocks/restart-on-uneven-line-locks-wrong.py PASS: moved-1 played 0 of 1544 frames over 16.7 ms off (median +0 ms); moved-2 played 0 of 1197 frames over 16.7 ms off (median +0 ms); moved-3 played 0 of 1229 frames over 16.7 ms off (median -0 ms)
clocks/restart-without-relays-slow.py (open) FAIL: tokyo played 2.45, 2.49, 2.43 s after its starts
clocks/resting-queue-passes-for-gone-route.py PASS: one played 0 of 0 frames over 16.7 ms off (median +0 ms); two played 0 of 0 frames over 16.7 ms off (median +0 ms)
clocks/saved-clock-refused-on-new-route.py PASS: seconds to playing: {'out': 1.3, 'in': 1.3}; 0 of 2571 frames left the two over 16.7 ms apart (median 3.3 ms)
clocks/slow-spell-never-ends.py PASS: of 1481 frames due 15 to 40 s after the lines were whole, the edges missed {'e1': 0, 'e2': 0, 'e3': 0, 'e4': 0, 'e5': 0}
clocks/source-reboots-behind-upload.py PASS: 0 of 7872 frames over 16.7 ms from capture + latency, errors -2.2 to +4.2 ms; 72% played in the worst round (at least 50%)
clocks/steady-queues-pass-for-a-route.py (open) PASS: rebooted-1 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); rebooted-2 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); restarted played 0 of 4176 frames over 16.7 ms off (median -0 ms, first at 20 s)
clocks/steady-tcp-passes-for-a-route.py PASS: e1 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); e2 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); e3 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); e4 played 0 of 0 frames over 16.7 ms off (median +0 ms, first at inf s); e5 played 0 of 3985 frames over 16.7 ms off (median -0 ms, first at 23 s); e6 played 0 of 4151 frames over 16.7 ms off (median -0 ms, first at 21 s)
clocks/suspended-host.py PASS: the edge's clock was stepped by [] ms; 0 frames missing from 1 s after a waking; 0 left late, by up to 0 ms, and 0 are logged as late
decisions/aborted-apply-voids-rights.py PASS: `apply` ended with -9; 10 s after the relay's restart, in 3 s, rome got 0 bytes, paris 0 and oslo 286700
decisions/all-feeds-overruled.py PASS: the command exited with 0 and said "Done: the latency is 800 ms. 2 of this node's 2 neighbours have confirmed it, and pass it on."; from 6 s later the edge played at 800 ms
decisions/allow-paths-undoes-plan.py PASS: reload ended with 0 and said 'Reloaded.'; the decoder then got 120 of 120 frames; the leaked token opens oslo: False; the wall says 'The edge is playing' (warning)
decisions/apply-goes-to-revoked-relay.py PASS: rome got 0 bytes in 2 s, and oslo 181044; the second apply exited with 1 and said 'Applied cup at 2027-01-08 13:01:56 UTC. In force, version 0.2.0: venue relay oslo rome Differs (its rights), version 0.2.0: near desk/hosts/near/node.key was revoked, so near cannot play. Take it out of the plan; or delete the fil'
decisions/apply-keeps-removed-operator.py PASS: apply ended with 1 and said [], and --check 'The running set does not match the plan. Nothing was changed.'; anna's apply then ended with 0, and her port got 195144 bytes in 2 s
decisions/apply-makes-revoked-relay-awaited.py PASS: `revoke` said "Done: the keys of @anna issued up to 2027-01-08 13:01:58 UTC are revoked. No @anna is linked to this node; `lockstep status` at the source shows whether it goes dark. 2 of this node's 2 neighbours hav"; after anna's `withdraw`, oslo got 191760 bytes
decisions/apply-revokes-hand-admitted.py PASS: it said "cup: 1 feed, 1 source, 2 relays and 3 edges. Each host's files are in hosts/NAME. No host's files change."; then in 2 s spare got 192888 bytes and oslo 192888; its key file is there
decisions/apply-undoes-pushed-change.py PASS: anna's apply ended with 1 and said 'Nothing was changed, since this folder does not know of a change to the file of oslo. Put it in the plan, or add --force to make these changes:\n  fina'; the leaked token opens oslo: False; the new one: True
decisions/controls-lists-ended-off-air.py PASS: the source's state is no_input; `controls` says that the feed is off air: False
decisions/controls-lists-undone.py PASS: the commands exited with [0, 0, 0, 0, 0, 0]; the edge plays at 1200 ms; `controls` lists as in force: []
decisions/crossed-grant-to-all-is-lost.py PASS: the grant to '*' said Done, and rome played; after the line's return, in 3 s, rome got 276736 bytes, paris 0 and lima 276736; ['the feed * is granted to lima', 'the feed cup is granted to * but paris']
decisions/crossed-tables-block-commands.py PASS: `withdraw` exited with 0 and said "Done: the rights signed 2027-01-08 13:03:10 UTC. 4 of this node's 4 neighbours have confirmed it, and pass it on."; then in 2 s rome got 0 bytes and oslo 182548
decisions/crossed-twin-darkens-its-site.py PASS: 10 s after the relay's return, in 3 s, oslo got 286700 bytes; ['the feed final is granted to oslo but spare']
decisions/cut-after-apply-undoes-it.py PASS: apply said 'In force, version 0.2.0: source relay oslo rome'; 20 s after the line came back, the leaked token opens rome: False; the new one: True; its log: []
decisions/cut-down-grant-outlives-withdrawal.py PASS: withdraw '*' '*' said Done; then in 3 s paris got 0 bytes of cup, rome 0 and lima 291024; ['the feed cup is granted to lima']
decisions/cut-off-new-source-revives-undone-control.py PASS: oslo played 300 frames, up to 1201 ms after capture; in force: []
decisions/cut-off-source-stays-off-air.py PASS: rome was dead for 12 s of these 20; the report had 13.0 s unrecorded, and once the first source is back has 210 of 600 frames played, 0 missed and 13.0 s unrecorded
decisions/date-step-rights.py PASS: 0 frames missed with a right (at most 2), 0 played without one; feed granted: the decoder got 3119, the report says 3120 played and 1 missed; feed later: the decoder got 0, the report says 0 played and 0 missed
decisions/done-beside-idle-edge.py PASS: `revoke` exited with 1 and said "not done: the keys of oslo issued up to 2027-01-08 13:04:37 UTC are revoked. This node obeys it, but no source has confirmed it, so sites may go on as before. It is passed on once one can be reached; to be sure, run this again beside a source. 2 of this node's 3 neighbours have confirmed it, and pass it on."; 5 s later, in 2 s, oslo got 53392 bytes
decisions/done-on-a-full-disk.py PASS: `revoke` exited with 1 and said 'not done: the keys of rome issued up to 2027-01-08 13:04:25 UTC are revoked. It is not stored, so a restart may lose it: cannot write hosts/source/../../disk/state/controls: No space left on device. The node keeps trying. This node is linked to no other yet, and will pass it on when it is.'; after the restart, in 3 s, rome got 0 bytes and oslo 264140
decisions/emptied-relay-revives-undone-control.py PASS: oslo played 300 frames, up to 1201 ms after capture; in force: []
decisions/failed-apply-undoes-grant.py (open) FAIL: the grant said Done; 12 s after the relay's return, in 2 s, rome got 0 bytes
decisions/failed-grant-outlasts-regions-withdrawal.py PASS: the withdrawal said Done; 12 s after the relay's return, in 3 s, paris got 0 bytes and lima 288392
decisions/failed-grant-undoes-withdrawal.py PASS: the withdrawal said Done; 12 s after the relay's return, in 3 s, paris got 0 bytes and oslo 282752
decisions/failed-site-undoes-confirmed-one.py PASS: `site` said Done; 10 s after the relay's return, in 3 s, oslo-2 got 274480 bytes and oslo-1 274480
decisions/fast-desk-locks-operators-out.py PASS: the operator's withdrawal said "Done: the rights signed 2027-01-08 13:05:24 UTC by @ann. 3 of this node's 3 neighbours have confirmed it, and pass it on."; then rome got 0 bytes in 2 s, and oslo 177096
decisions/fast-desk-revives-undone-control.py (open) FAIL: oslo played 240 frames, up to 3001 ms after capture; in force: ['the latency is 3000 ms', 'the feed is off air']
decisions/file-at-cut-off-node-undoes-grant.py PASS: the grant said Done; 12 s after the relay's return, in 2 s, rome got 194768 bytes
decisions/grant-at-a-stale-relay.py PASS: `grant` exited with 1 and said "not done: the rights signed 2027-01-08 13:06:31 UTC. This node obeys it, but no source has confirmed it, so sites may go on as before. It is passed on once one can be reached; to be sure, run this again beside a source. 0 of this node's 5 neighbours have confirmed it, and pass it on."; 10 s later, in 3 s, rome got 0 bytes and oslo 288580
decisions/grant-at-an-empty-relay.py PASS: `grant` exited with 1 and said 'not done: the rights signed 2027-01-08 13:06:27 UTC. This node obeys it, but no source has confirmed it, so sites may go on as before. It is passed on once one can be reached; to be sure, run this again beside a source. This node is linked to no other yet, and will pass it on when it is.'; 12 s later, in 3 s, rome got 0 bytes and oslo 270720; the source lists 'the feed cup is granted to oslo, paris'
decisions/grant-opens-all.py PASS: the grant to oslo was accepted, and rome then got 0 bytes; oslo plays on: True; all nodes run: True
decisions/half-spread-stops-saving.py PASS: the new table did not reach the source whole; `revoke` exited with 0 and said "Done: the keys of rome issued up to 2027-01-08 13:06:41 UTC are revoked. Its link to this node has ended. 2 of this node's 3 neighbours have confirmed it, and pass it on."; 12 s after the restart, in 3 s, rome got 0 bytes and oslo 288204
decisions/killed-at-done.py PASS: 0 of the 10 bans that were called done were gone after the restart
decisions/large-apply-drops-grant.py PASS: `grant` said 'Done' and `apply` exited with 1; then, in 2 s, paris got 194956 bytes and oslo 194956
decisions/late-relay-revives-undone-control.py PASS: oslo played 240 frames, up to 1200 ms after capture; in force: []
decisions/match-end-cuts-late-output.py PASS: the decoder got 180 of the match's last 180 frames; 6 are logged as gaps; the report says missed 0, unrecorded 0.0 s, availability 100.0%
decisions/match-right-cuts-the-end.py PASS: oslo's decoder lacks 0 of the match's 450 frames, 0 of them at its end; the report says missed 0, unrecorded 0.0 s, availability 100.0%
decisions/moved-match-undoes-withdrawal.py PASS: `apply` refused
decisions/new-relay-and-cut-undo-plan.py PASS: 20 s after the line came back, the old decoder got 0 bytes in 3 s and the new one 277300; rome logged []
decisions/off-air-outlasts-source-restart.py PASS: 6 s into the failure the wall says 'No input at the source' (error); of its 8 s the report has 8.0 s, with 180 played and 1 gaps
decisions/old-beacon-revives-a-right.py PASS: restarted 4 s after the end of its right, oslo logged ['no_right']
decisions/old-plans-rights-refused.py FAIL: could not judge: LOCKSTEP_OLD must name the program of f0c82e3
decisions/operator-leaves.py PASS: plan said ['Reload (rights, revocations): source relay', "The operator anna's key is revoked."] and the reloads ['Reloaded.', "reloaded, but the rights in force are kept. The file's were not made from them, and would change them:\n  final is granted to rome\nIf that is meant, hand the file over with `lockstep rights --force`\nthe key of @anna is not revoked yet, since it has signed the rights in force. Replace those and reload again, or run `lockstep apply --force`"]; 6 s later, in 3 s, oslo got 272788 bytes and rome, from which the feed was withdrawn, 0
decisions/plan-hands-out-revoked-key.py PASS: plan said 'desk/hosts/oslo/node.key was revoked, and `lockstep keys admit` has made another key for oslo. Nothing was written. Copy that one there; or delete the file, to give the host a new key again'
decisions/planned-failed-apply-undoes-grant.py (open) FAIL: the grant said Done; 12 s after the relay's return, in 2 s, rome got 0 bytes
decisions/refused-latency-undoes-last.py PASS: it exited with 1 and said "not done: the latency is 500 ms. The feed final stays at 2500 ms. Its source's encoder_delay may leave too little, or another command has overtaken this one."; oslo plays at 2500 ms, and `controls` lists ['2500']
decisions/replaced-source-revives-undone-control.py PASS: oslo played 299 frames, up to 1200 ms after capture; in force: []
decisions/restart-backdates-late-right.py PASS: before it had any right, rome has 0 s unrecorded and 0 s joining
decisions/restarted-new-source-revives-undone-control.py PASS: oslo played 300 frames, up to 1201 ms after capture; in force: []
decisions/revocation-past-the-limit.py PASS: the plan and the reloads gave [(1, 'nothing was written, since rome cannot be revoked: a set holds at most 2048 revocations. Keep it in the plan with no rights, or give all hosts keys from a new admitting key'), (0, 'Reloaded.'), (0, 'Reloaded.')]; 10 s later, in 3 s, rome got 273728 bytes and oslo 273728
decisions/revocation-undoes-relays-plan.py PASS: `apply` exited with 1 and `revoke` with 1; 10 s after the line's return, in 3 s, rome got 0 bytes, paris 0 and oslo 289332
decisions/revocation-undoes-withdrawals.py PASS: the revocation exited with 1; 12 s after the line's return, in 3 s, rome got 0 bytes, paris 0 and oslo 291400
decisions/revoke-with-a-slow-date.py PASS: `revoke` exited with 0 and said "Done: the keys of rome issued up to 2027-01-08 13:14:02 UTC are revoked. No rome is linked to this node; `lockstep status` at the source shows whether it goes dark. 3 of this node's 3 neighbours have confirmed it, and pass it on."; 8 s later, in 3 s, rome got 0 bytes and oslo 266396
decisions/revoked-operator-still-applies.py PASS: the owner was told 'Done: the keys of @anna issued up to 2027-01-08 13:14:25 UTC are revoked.'; anna's apply then ended with 1, and her port got 0 bytes in 2 s
decisions/revoked-operator-undoes-owners-plan.py PASS: revoke ended with 0; oslo's decoder got 60 of 60 frames before it, and 60 of 60 after
decisions/revoked-operators-output-stays.py PASS: the owner was told ['Reload (rights, revocations): source relay', "The operator anna's key is revoked."]; 8 s later her port got 0 bytes in 2 s
decisions/revoked-relay-keeps-operator.py PASS: `revoke` said 'Done: the keys of @anna issued up to 2027-01-08 13:14:41 UTC are revoked. No @anna is link'; after anna's `withdraw`, oslo got 179728 bytes
decisions/revoked-source-plays-on.py PASS: `revoke` exited with 1 and said "not done: the keys of source issued up to 2027-01-08 13:14:34 UTC are revoked. This node obeys it, but no source has confirmed it, so sites may go on as before. It is passed on once one can be reached; to be sure, run this again beside a source. 0 of this node's 1 neighbours have confirmed it, and pass it on."; oslo lists the revocation, and from 10 to 20 s later its decoder got 0 bytes
decisions/revoked-source-returns.py PASS: in 20 s oslo's decoder got 0 bytes from the revoked standby
decisions/revoked-source-revives-undone-control.py PASS: oslo played 1200 ms after capture before the apply, and 1200 ms after it; in force: []
decisions/rights-half-spread.py PASS: the new table did not reach the source whole; 15 s after its start rome got 0 bytes in 3 s (0 in all), and oslo 272224; the new relay lists 'the feed cup is granted to oslo, regional-broadcast-site-000'
decisions/rights-pages-mixed.py PASS: every site was listed once after each of 16 rounds
decisions/rotation-drops-controls.py PASS: the latency is now 1500.0 ms, no command said so, and oslo lacks 0 frames
decisions/slow-desk-revives-undone-control.py PASS: oslo played 299 frames, up to 1201 ms after capture; in force: []
decisions/slow-plan-revives-undone-control.py (open) FAIL: oslo played 299 frames, up to 3001 ms after capture; in force: ['the latency is 3000 ms', 'the feed is off air']
decisions/source-made-relay-revives-undone-control.py (open) FAIL: oslo played 299 frames, up to 3004 ms after capture; in force: ['the latency is 3000 ms', 'the feed is off air']
decisions/stale-relay-revives-undone-control.py (open) FAIL: oslo played 240 frames, up to 3000 ms after capture; in force: ['the latency is 3000 ms', 'the feed is off air']
decisions/stopped-apply-revokes-source.py PASS: `apply` exited with 1 and said 'the plan is not applied, since someone has changed the rights meanwhile; try again'; 12 s later, in 3 s, oslo got 272412 bytes
decisions/timed-right-below-a-relay.py PASS: 15 s after the right began, in 3 s, oslo got 279556 bytes, and rome, whose date is behind, 279556
decisions/twice-cut-grant-darkens-edge.py PASS: nobody withdrew cup; after the line's return, in 3 s, paris got 271660 bytes of it and rome 271660; ['the feed * but clips and studio is granted to paris via *', 'the feed * but studio is granted to * but paris', 'the feed cup is granted to lima']
decisions/undone-control-returns.py PASS: oslo played at 1200 ms before the spare edge was switched on, and at 1200 ms after
decisions/unforced-file-overrules.py PASS: the withdrawal said Done; 12 s after the relay's return, in 3 s, rome got 0 bytes and oslo 289144
decisions/withdraw-every-feed.py PASS: `withdraw '*' rome` exited with 1 and said "nothing was changed, since rome would still have some feed by a grant of '*', to '*', or to its site or node; these are the others:"; 6 s later, in 3 s, rome got 288956 bytes of final and 288956 of studio, and oslo 288956
decisions/withdraw-match-takes-another.py PASS: withdrawing the match a ended with 1 and said 'nothing was changed, since another match shar'; 4 s later oslo got 184992 bytes of the match b in 2 s
decisions/withdrawal-takes-other-match.py PASS: `grant` exited with 0 and said 'Done'; 9 s later, in 2 s, paris got 189316 bytes and oslo 189316
hosts/clone-wins-restart.py PASS: missed of the 1529 frames owed after the restart: {'ena': 0, 'eeu': 0}
hosts/full-disk-then-restart.py PASS: the decoder lacks 152 of 1500 frames; the report says played 1348, missed 152, unrecorded 0.000 s, sealed, and leaves out 0.0 s; the source exited with 0, and logged 1 lines about its record
hosts/hung-disk-restart-dark.py (open) FAIL: rome played again 5.3 s after it was started
hosts/hung-reload-blocks-reloads.py PASS: `reload` number 1 exited with 0 and said 'Reloaded.'; in 2 s the old output got 190632 bytes and the new one 190632; the log has 2 lines about a reload
hosts/own-name-needs-dns.py PASS: `ban` ended with 0 after 0.7 s ''; dark for 0.0 s before the source's restart, and for 0.6 of the 28 s after it, in 1 starts
hosts/reload-deep-key.py PASS: 1 refusals; the edge runs
hosts/reload-forgets-address.py PASS: 0 of the last 360 frames are missing, and 0 of 60 before the reload, which said ['Reloaded.']; []
hosts/reload-short-of-descriptors.py PASS: 0 frames missing; the edge runs
hosts/reload-takes-neighbours-place.py PASS: the decoder that is on time lacks 0 frames that an unchanged output got []; output_gap names 0
hosts/state-disk-hangs-start.py PASS: after 5 s the decoder had 11092 bytes; the edge's exit code is None, and its log has ['state_unusable', 'status_port', 'output_open', 'state_unusable']
hosts/state-disk-hangs-stop.py PASS: the edge played 190820 bytes in 2 s and logged 1 warnings about the disk; the stop took 8.1 s
hosts/state-folder-removed.py PASS: `revoke` exited with 0 and said "Done: the keys of rome issued up to 2027-01-08 13:19:28 UTC are revoked. Its link to this node has ended. 2 of this node's 2 neighbours have confirmed it, and pass it on."; rome then got 0 bytes in 2 s and oslo 193264; the source logged 0 warnings about its folder, which holds ['as-run', 'clocks', 'control.sock', 'controls', 'memory', 'memory.spare']
hosts/state-folder-still-locked.py PASS: the edge played 190256 bytes in 2 s; `reload` exited with 0 and said 'Reloaded.'
hosts/stop-waits-for-dns.py PASS: the stop took 0.1 s and ended with 0; the sound decoder was dark for 0.3 s
hosts/stop-waits-for-other-ports.py PASS: the stop took 0.1 s and ended with 0; the edge was dark for 0.1 s
hosts/thread-limit.py PASS: 0 of 300 frames missing, 0 foreign bytes, delay 1187/1200/1204 ms (min/median/max); the edge's exit status is None, after []
hosts/woken-twin-refuses-reload.py PASS: the twin answered [503, 503, 503, 503, 503, 503, 503, 503, 503, 503, 503, 503, 503, 503, 503]
inputs/b-frames-without-dts.py PASS: pictures in each segment, of 50 in a group: [50, 50, 50, 50, 50, 50]; 0 discontinuities; UDP: 0 of 400 frames missing, 0 foreign bytes, delay 1150/1151/1200 ms (min/median/max)
inputs/congested-leg-takes-the-lead.py PASS: 0 frames were late; 3 of 1440 frames missing, 0 foreign bytes, delay 1315/1322/1332 ms (min/median/max); the edge logs gaps of 3
inputs/emptied-clip-spins.py PASS: the source used 1% of a processor; 199844 bytes then played in 2 s
inputs/encoder-delay-step-costs-frames.py PASS: missed (when due, frames): []
inputs/encoder-port-changes.py PASS: 0 of 720 frames missing, 0 foreign bytes, delay 1200/1200/1201 ms (min/median/max), 0 excused; the playlist has 0 discontinuities
inputs/fallback-slate-stays-dark.py PASS: pauses at the edge (at, seconds): []; gaps logged: 1
inputs/fast-leg-held-after-restart.py PASS: 0 pictures that the working leg brought did not play; 0 were logged as gaps
inputs/fast-leg-return-costs-frames.py (open) FAIL: the leg was back at [13, 21, 29] s; gaps (when, frames): [[13.93, 17], [21.93, 17], [29.93, 17]]
inputs/file-changes-pids.py PASS: the second part's 12 s played in 11.90 s, and 0 of its 358 frames were missing
inputs/first-leg-goes-empty.py PASS: 0 of the spare's 210 frames from 3 s after the fault are missing; the source says ['the leg rtp://127.0.0.1:5000 brings no pictures', 'the leg rtp://127.0.0.1:5002 carries another stream, so it is only a fallback']
inputs/flapping-encoder-blocks-backup.py PASS: pauses at the edge (at, seconds): []; gaps logged: 1
inputs/frame-rate-changed.py PASS: 575 frames were made and the decoder lacks 274; the log's gaps hold 274; the report says played 301, missed 274, sealed
inputs/input-reload-waits-for-dns.py PASS: 0 frames (0.0 s) missing, 0 of them before the reload, which said ['Reloaded.']
inputs/kick-off-after-slate.py PASS: slate 0.27 Mbps, match 8.1 Mbps: 0 frames lost after kick-off; 1 logged as not received in time
inputs/latency-below-encoder-delay.py PASS: `latency` exited with 1 and said 'nothing was changed, since the encoder_delay of cup needs a latency of at least 620 ms'; 8 s later, in 3 s, oslo got 269404 bytes; the wall said 'The edge is playing'
inputs/leg-return-skips-unlogged.py PASS: 38 of 600 frames missing [263, 300]; the edge logs gaps of 38, and the report says 38 missed
inputs/legs-colour-bars.py PASS: of 600 pictures 0 never played, the order stepped back 0 times, 0 played twice, and 0 frames were not the encoder's
inputs/loop-loses-first-picture.py PASS: 2 pictures missing, 1 logged; the longest pause is 0.1 s
inputs/loss-after-encoders-skip.py PASS: the input lost 27 pictures, and the edge logged 28 frames as gaps; 0 HLS parts were served with a hole
inputs/lost-pictures-tail-plays-as-frame.py (open) FAIL: 3572 bytes were played that are in no whole frame; 36 frames were not played, and 34 were logged as gaps
inputs/lost-pictures-tail-with-pcr-plays.py (open) FAIL: 3384 bytes were played that are in no whole frame; 129 frames were not played, and 124 were logged as gaps
inputs/multicast-slow-join.py PASS: 0 of the last 270 frames are missing; the source left the group 0 times
inputs/paced-skip-costs-picture.py (open) FAIL: 3 whole pictures were not played [139, 179, 219], and 6 frames were logged as damaged
inputs/pictures-stop-mux-runs.py PASS: after 13 s with no picture the wall says 'No pictures at the source'; alarms ["the source's input runs on without pictures: check the encoder", "source: no pictures in this source's input"]; TR 101 290 errors {'pts': 17}
inputs/pipe-by-path-spins.py PASS: with no input the source uses 1% of a core
inputs/pipe-changes-pids.py PASS: the writer was held up by 0.0 s; pictures left 1200 ms after their time before the change, and 1200 ms in the last 5 s; 0 frames logged as gaps
inputs/pipe-cuts-thin-clip.py PASS: 0 of 240 frames missing [], 0 of them as damaged
inputs/pipe-keeps-start-backlog.py PASS: after 20 s, 179 pictures left 1.23 to 1.23 s after they reached ffmpeg
inputs/pipe-made-again.py PASS: 0 of the restarted encoder's 240 frames are missing; it logged 0 failures of its input
inputs/pipe-skip-plays-half-picture.py PASS: 0 of 361 played pictures are not whole (picture, bytes played, bytes written): []
inputs/pipe-skip-unlogged.py PASS: 237 of 720 frames missing [171, 407]; the edge logs gaps of 237, and the report says 237 missed
inputs/raw-dropout-unlogged.py PASS: 18 pictures lost, 18 logged as gaps, 0 input_damaged; live.ts got 0 pictures between the hole and the next keyframe
inputs/reload-adds-leg-skips-unlogged.py PASS: the decoder lacks 45 of 660 pictures; 45 are logged as gaps; the report has 45 missed and 0.0 s unrecorded
inputs/reload-gives-count-to-newcomer.py PASS: 1925 datagrams; steps back in the RTP sequence: []
inputs/reload-swaps-leg-skips-unlogged.py (open) FAIL: the decoder lacks 45 of 660 pictures; 0 are logged as gaps; the report has 0 missed and 0.0 s unrecorded
inputs/returning-leg-plays-early.py PASS: ms by which frames were early, at most, in these seconds: {(25, 30): 0, (35, 40): 0, (45, 50): 0}
inputs/rtp-copies-after-new-count.py PASS: 0 wrong pictures were output; 0 of 1680 frames missing, 0 foreign bytes, delay 1196/1200/1201 ms (min/median/max); gaps logged: 0
inputs/rtp-late-copies-splice.py PASS: 0 wrong frames were output; 0 of 1800 frames missing, 0 foreign bytes, delay 1196/1200/1202 ms (min/median/max); gaps logged: 0
inputs/rtp-leg-returns-leaps-unlogged.py PASS: 53 pictures missing [217, 269]; the edge logs 53
inputs/same-opening-bills-false-gap.py PASS: pauses at the edge (at, seconds): []; gaps logged: 1; the report says 1 missed
inputs/same-opening-slate-stays-dark.py PASS: pauses at the edge (at, seconds): []; gaps logged: 0
inputs/seam-loss-unlogged-by-count.py PASS: 72 pictures lost, 72 logged; (counter due, counter found): [(15, 1), (9, 9), (1, 0), (0, 1)]
inputs/seam-wait-costs-keyframe.py (open) FAIL: 3 pictures after the pause were not played [200, 201, 202]; picture 200 is a keyframe
inputs/second-sender-repeats.py PASS: 0 pictures played twice; steps back: []; 720 of 720 played
inputs/shorter-input-latency-skips-unlogged.py PASS: the decoder lacks 60 of 660 pictures; 60 are logged as gaps; the report has 60 missed and 0.0 s unrecorded
inputs/slate-cuts-into-slow-leg.py PASS: 0 of 600 pictures of the match missing []; 1 logged
inputs/slate-lets-slow-sender-repeat.py PASS: 0 pictures of the match played twice []
inputs/slow-leg-change-loses.py PASS: 0 pictures never played: []; 0 logged as not received in time
inputs/slow-leg-loses-restart.py PASS: 0 pictures of the new run never played, which began at its picture 1; 0 logged as gaps
inputs/slow-leg-repeats-after-restart.py PASS: 0 pictures of the match played twice; steps back: []
inputs/slow-leg-repeats-after-slate.py PASS: 0 pictures of the match played twice; steps back: []
inputs/slow-leg-repeats-at-source-start.py PASS: 0 pictures played twice; steps back: none
inputs/slow-leg-repeats-opening.py PASS: 0 pictures played twice; steps back: none
inputs/slow-leg-repeats.py PASS: the decoder got 599 of 600 pictures, 0 of them twice; steps back: none
inputs/slow-leg-unseats-working-one.py PASS: pauses after the fast leg was back (at, seconds): []
inputs/slow-pictures-full-datagrams.py PASS: 0 of 39 pictures missing; the source says []
inputs/small-junk-holds-input.py PASS: 0 of 300 frames missing, 0 foreign bytes, delay 1194/1200/1205 ms (min/median/max)
inputs/stale-leg-leaves-in-a-burst.py PASS: 0 pictures are over 100 ms off their pace, by up to 0 ms, and left within 0 ms
inputs/stalled-slow-leg-repeats-after-restart.py PASS: 0 pictures played twice; steps back: []
inputs/tee-legs-repeat-pictures.py PASS: the decoder got 599 of 600 pictures, 0 of them twice; steps back: none
inputs/two-legs-return-in-a-burst.py PASS: 0 pictures played over 60 ms late, at worst 0 ms after they came; 1 logged as gaps
inputs/uneven-legs-play-half-keyframe.py PASS: the decoder got 600 pictures of 600; not the encoder's: none
inputs/uneven-rate-costs-picture.py PASS: 0 whole pictures were not played [], and 0 frames were logged as damaged;
inputs/variable-rate-hides-cut-picture.py PASS: 2632 of the 8460 bytes of picture 241 came, and were skipped; 10 pictures were harmed, and 10 logged
inputs/whole-picture-lost-unlogged.py PASS: lost (picture, packets): [(121, 17), (185, 13), (247, 18), (310, 15), (373, 15), (436, 18), (499, 17), (562, 19)]; logged: [(122, 122), (186, 186), (248, 248), (311, 311), (374, 374), (437, 437), (500, 500), (563, 563)]
lines/black-slate-unseats-relays.py PASS: 6 edges left a supplier 0 times for bringing too little of the feed, 0 times for the source
lines/drained-relay-takes-children.py PASS: 18 s after the reloads, the edges take `cup` from ['r2', 'r2', 'r2', 'r2', 'r2', 'r2']
lines/feeds-flood-thin-line.py PASS: of 2381 frames of each feed, the edges missed {'ny': [0, 0, 0], 'tokyo': [0, 0, 0]}; 5.8 Mbps were sent to tokyo's line of 6.75; the emulator carried 0.02% of packets late
lines/host-downlink-counts-for-each-line.py PASS: rome states 3 Mbps, and was sent 2.3 over 15 s; it played 420 frames
lines/idle-feeds-fill-relay.py PASS: of 598 pictures of today's match the far edge missed 0, and the near edge 0
lines/idle-feeds-starve-live.py PASS: of 881 frames of the live feed, the edges missed {'stated': 0, 'plain': 0}
lines/ipv6-only-site.py PASS: bytes received: {'udp': 971584, 'rist': 950340, 'srt': 971584}; the edge says []
lines/kick-off-source-uplink.py PASS: frames lost after kick-off: {'edge0': 0, 'edge1': 0, 'edge2': 0}
lines/line-downlink-counts-for-each-feed.py PASS: rome states 4 Mbps, and was sent 3.2 over 15 s; frames missed: {'a': 0, 'b': 881, 'c': 882}
lines/line-source-address.py PASS: 0 of 180 frames missing, 0 foreign bytes, delay 1197/1200/1201 ms (min/median/max); the edge says []
lines/line-uplink-ignores-priority.py PASS: of 1061 frames, the edges missed {'a': [0, 0], 'b': [815, 816]}
lines/loan-fills-leaders-uplink.py PASS: frames missed in 25 s: {'ny': 1, 'oslo': 1}; 1 epochs; the leader sent 30 Mbps before and up to 44 after, of 45
lines/lowest-latency-figure.py PASS: at 60 ms the edge missed 0 with 34.14 ms to spare, and lowest_latency_ms is 36.08; alarms: []
lines/main-line-returns-dark.py PASS: the line came back at [36, 72, 108] s; rome's gaps (when, frames) apart from its restarts: []; it logged clock_unsteady 0 times
lines/one-group-two-networks.py PASS: 0 of 360 frames missing, 0 foreign bytes, delay 1200/1200/1200 ms (min/median/max); a leg heard the other network's sender: False
lines/one-line-stalls-all.py PASS: at the edge on the sound interface, 0 of 540 frames missing, 0 foreign bytes, delay 1199/1200/1201 ms (min/median/max); the relay's send buffer held 16839384 of 16777216 bytes
lines/relay-without-a-path.py PASS: 20 s after its start, in 3 s, oslo got 278804 bytes
lines/server-lines-do-not-add-up.py (open) FAIL: ny missed 477 of 1662 frames
lines/stale-nat-entry.py PASS: 120 of 1680 frames missing, and 0 of the last 120; the edge says ['no relay or source answers']
lines/thin-source-line.py PASS: frames missed in each round {'ena': [0, 0, 0, 0], 'eeu': [0, 0, 0, 0]} (at most 2); victims ['s1', 's2', 's1', 's2']
lines/thin-sources-starve-wide-line.py PASS: of 420 frames of each feed of 2.2 Mbps, rome missed {'a': 0, 'b': 0, 'c': 0, 'd': 0}; the relay logged []
outputs/decoder-name-moves.py PASS: bytes at the old address, and at the new one in 40 s: {'rtp': (687636, 3494864), 'rist': (281624, 3088652)}
outputs/driver-loses-offload.py PASS: 0 of the last 180 frames missing; the nodes say []
outputs/fill-freezes-stamps.py PASS: the first match had 1140 datagrams with 1140 different stamps, the second 1140 with 1140
outputs/fill-renumbers-rtp.py PASS: the twin's least step in sequence was 1; 0 of 1139 numbers then had other bytes at the two twins
outputs/many-outputs-late.py PASS: keyframes of 410 kB started 0.5/1.7/2.0 ms (min/median/max) later at the last output; the edge logged 0 as a stall of its host
outputs/offload-never-returns.py PASS: the relay handed the kernel 27796 bytes at a time before, and 27445 bytes 24 s after the route came back
outputs/offset-reload-repeats.py PASS: the UDP decoder got 419 frames, of which 0 a second time or out of order []; steps back in the RTP sequence: []
outputs/one-file-two-spellings.py PASS: the file was refused
outputs/paced-frame-late-unlogged.py PASS: frames that ended over 500 ms late, with the ms: {113: 1033, 189: 1011, 264: 1022}; `late` lines: 3
outputs/paced-twin-stop-spoils-merge.py PASS: the steady twin alone lacks 0 pictures, the merge of both 0; short datagrams came first by [] ms
outputs/recording-disk-hangs.py PASS: the recording had lost 207 frames, with 1 warnings and 1 outputs failing; the stop took 2.1 s
outputs/recording-killed-in-write.py PASS: after 5 kills the recording has 574 whole frames and 0 cut ones []; 0 of its 249071 packets are off the grid
outputs/recording-moved-away.py PASS: 0 of the last 210 frames are in no file; the log says ['match.ts: its file was moved or deleted, so it goes on in a new one']
outputs/refused-datagrams.py PASS: the decoder got 99.0% of the bytes; the output failed 0 times
outputs/restart-forgets-receiver.py PASS: RTP's least step is 1; the moved output gave 660 of 660 pictures, 0 of them twice
outputs/rtp-size-renumbers.py PASS: the sequence number's least step is 1; ffmpeg's longest time without a picture is 0.2 s
outputs/rtp-stamp-freezes.py PASS: the twin that came back sent 688 datagrams with 240 different stamps, the other 688 with 240; 0 differ
outputs/stop-cuts-frame-in-pipe.py PASS: the reader got 306 whole frames and 0 bytes of a cut one; 0 of its 56160 packets are off the grid
peers/caller-forgets-address.py PASS: 0 of the last 420 frames are missing; ['srt://encoder.example.test:9000: the connection has ended; trying again']
peers/caller-tries-dead-address.py PASS: a cut of 6.3 s cost the decoder 6.3 s
peers/gstreamer-rist-sender.py PASS: 0 of 407 frames missing, the last of them 0.0 s after the start
peers/rist-backlog-plays-late.py PASS: 0 frames played late, by up to 0 ms; the edge logged 0 as late; 61 of 480 frames missing, 0 foreign bytes, delay 2198/2200/2223 ms (min/median/max)
peers/rist-caller-outage-unlogged.py PASS: the decoder lacks 243 frames; the edge logs gaps of 243; the report says 243 missed, 0.0 s with no input
peers/rist-memory.py PASS: in the last 30 s the edge grew by 0 MB, and 50 Mbps arrived; its MB every 10 s: [47, 49, 49, 49, 49, 49]
peers/rist-options.py PASS: 0 of 4 URLs are handled badly
peers/rist-output-reload-loses-tail.py PASS: the RIST receiver lacks 0 frames that an unchanged output got []; output_gap names 0
peers/rist-receiver-dies.py PASS: the receiver got 282940 bytes, then died; 25 s later 1 failures are logged, the site is no_output with 688 frames missed, and the wall says '1 of 2 edges is not playing'
peers/rist-restart-is-ignored.py PASS: 0 of the second run's 420 pictures are missing; 0 logged
peers/rist-second-address.py PASS: the edge lacks 0 of 240 frames and the decoder 0; the nodes say ['rist://@:5100: connected', 'rist://@:5200: sending to a receiver at 192.0.2.9:48266']
peers/rist-secret.py PASS: without the secret, 0 of 44 GRE headers got in []: the source took 0 frames and the edge played 0 bytes; with it, 0 of 149 frames are missing
peers/rist-simple-cannot-work.py PASS: check took 0 of 2; of 240 frames their receivers got {}
peers/rist-simple-port-taken.py PASS: the source runs; 180 of the last 180 frames played; it logged 1 failures of a leg
peers/rist-simple-second-sender.py PASS: 0 of the first encoder's frames were lost; 0 of the second's played, and 0 frames that neither made
peers/rist-simple-sender-restart.py PASS: 0 frames were lost after the sender was back
peers/rist-slow-path-spoils-feed.py PASS: 0 of 1440 frames missing [], 0 foreign bytes; the edge logs gaps of 0
peers/rist-stall-plays-late.py PASS: 0 frames were over 100 ms late; 29 of 960 frames missing, 0 foreign bytes, delay 2208/2210/2257 ms (min/median/max); the edge logs gaps of 29
peers/srt-calling-source-restart-dark.py PASS: the edge was dark for 0.4 s
peers/srt-close-loses-tail.py PASS: 0 of 240 frames missing, 0 foreign bytes, delay 3195/3202/3212 ms (min/median/max); 0 are logged as gaps
peers/srt-decoder-dark-after-edge-kill.py PASS: the SRT decoder was dark for 0.4 s, the UDP decoder for 0.3 s
peers/srt-fixed-port-caller-restart-dark.py PASS: the edge was dark for 0.5 s
peers/srt-fixed-port-restart.py PASS: after the encoder was back, frames none of 420 were missing, and HLS had 1 discontinuities in all
peers/srt-interface-remade.py PASS: missing: 0 of 30 frames before, and 0 of 210 from 12 s after; the last word is 'srt://:5100: connected to 192.0.2.9:56322 with a latency of 120 ms'
peers/srt-listener-no-decoder.py PASS: the decoder got 357 of 960 frames; the report says played 360, missed 600, unrecorded 0.000 s, sealed; /health passed 0 of 11 times; the wall said "1 of 2 edges is not playing"
peers/srt-listener-reload-dark.py PASS: 0 frames (0.0 s) missing; []
peers/srt-long-latency.py PASS: 0 of 480 frames missing, 0 foreign bytes, delay 7195/7205/7212 ms (min/median/max); the source says ['the input has stopped']
peers/srt-named-listener-reload.py PASS: 5 frames (0.2 s) missing; []
peers/srt-options.py PASS: valid, and never opened: [], with []; the refused caller's passphrase is not blamed
peers/srt-output-reload-loses-tail.py PASS: the SRT receiver lacks 30 frames that an unchanged output got [265, 294]; output_gap names 30
peers/srt-shared-port-restart-dark.py (open) FAIL: the decoders were dark for these seconds: [[5.1, 0.4, 5.1], [5.1, 0.4, 0.4], [0.4, 0.4, 5.1]]
peers/srt-source-restart-dark.py PASS: the edge was dark for 0.2 s
plans/aborted-apply-comes-back.py PASS: 8 s after the abort rome still played to its decoder; 5 s after the grant ('Done: the rights signed 2027-01-08 13:02'), in 2 s, the decoder got 189692 bytes and the wrong port 0
plans/applied-plan-lost-with-disk.py PASS: 20 s after its start rome serves viewers: True; the wall says 'Both edges are playing, 1 with gaps', with the alarms [{'severity': 'error', 'text': 'rome has just been down for 22 frames', 'nodes': ['rome'], 'sites': [], 'region': None}]
plans/check-passes-expired-key.py PASS: `check` exited with 1 and said "oslo.key expired at 2026-01-08 13:02:25 UTC, by this host's date; renew it with `lockstep plan` or `lockstep keys admit --replace`"
plans/checked-file-does-not-start.py PASS: plan and check exited with [0, 0]; in 2 s oslo got 194016 bytes before and 194956 after; the source failed with []
plans/copied-renewal-stops-source.py PASS: after the source's restart oslo got 179728 bytes in 2 s; `controls` beside it had exited with 0; it logged []
plans/empty-disk-feeds-removed-output.py PASS: after each of rome's starts, the decoder that the plan took away got this many frames: [0, 0, 0, 0, 0, 0]
plans/failed-apply-weakens-reloaded-plan.py PASS: the withdrawal had won; 12 s after the relay's return, in 2 s, rome got 0 bytes and oslo 194392; ['the feed final is granted to oslo']
plans/hand-renewal-loses-applied-plan.py (open) FAIL: 20 s after the restart, in 2 s, the plan's decoder got 0 bytes and the one that it had taken away 194956
plans/lone-server-loses-applied-plan.py PASS: 10 s after the restart oslo got 150 of 150 frames; apply --check says 'In force, version 0.2.0: source oslo rome'
plans/moved-servers-leave-edges-dark.py PASS: 45 s after the servers started where the plan says, rome's decoder got 287452 bytes in 3 s; rome logged ['the plan is not in force here: this host lost the set with it, so it went back']
plans/new-admitting-key.py PASS: the second match's report is ['sealed'], exit 0 (); with the old key it is ['sealed']
plans/new-host-of-left-out-site-plays.py PASS: the feed was withdrawn from the site paris; in 3 s, paris-1 got 0 bytes, paris-2 0 and lima 291212; ['the site paris is paris-1, paris-2', 'the feed cup is granted to * but paris and paris-1']
plans/own-feed-added.py PASS: the reloads said ['Reloaded.', 'Reloaded.', 'Reloaded.']; 25 s later, in 3 s, oslo got 269968 bytes of the new feed `cup` and 269968 of the old one
plans/own-feed-standby.py PASS: in 2 s oslo got 189316 bytes of `cup` before the leader died, and 180480 from 15 s after
plans/package-refuses-planned-recording.py PASS: the recording has 435408 bytes; apply said 'Applied cup at 2027-01-08 13:10:03 UTC. In force, version 0.2.0: venue relay oslo rome'
plans/plan-forgets-later-host.py PASS: `plan` exited with 0 and said "cup: 1 feed, 1 source, 1 relay and 1 edge. Each host's files are in desk/hosts/NAME. Reload (rights, revocations): source relay Stop (removed; it is shut out once a source or relay is reloaded): rome"; 8 s after the reloads, in 3 s, rome got 0 bytes and oslo 269028
plans/plan-in-a-wrong-year.py PASS: in 2 s oslo got 199656 bytes before the edit, 196648 after the reloads, which said ['Reloaded.'], and 178224 at the end, after another plan and a restart of all if it was dark; the source's key: issued 2028-02-08 13:10:40 UTC, expires 2029-02-07 13:10:40 UTC
plans/plan-interrupted.py PASS: to reload: ['source', 'relay']; to stop: ['rome']; 0 new edges were never named; then, in 3 s, the removed rome got 0 bytes and oslo 290836
plans/plan-region-typo.py PASS: exit status 1; it says ['plan.toml:18: region: no right, relay or source names "eurpoe"; did you mean europe?']
plans/plan-restored.py PASS: the plan said "No host's files change." and the reloads ['Reloaded.', "reloaded, but the rights in force are kept. The file's are from an earlier run of the plan, and would change them:\n  final is granted to oslo\n  final is withdrawn from rome\nCopy the plan's present files here; or to go back, run `lockstep apply --force`"]; 8 s later, in 3 s, oslo, which has the plan's right, got 0 bytes, and rome, which has none, 287264
plans/pushed-folder-blocks-apply.py PASS: rome's decoder got 197588 bytes in 2 s; apply said 'Applied cup at 2027-01-08 13:11:04 UTC. In force, version 0.2.0: venue relay oslo rome'
plans/reload-takes-expired-key.py PASS: `reload` exited with 1 and said 'nothing was changed: oslo.key: the new key expired at 2027-01-08 13:11:57 UTC'; oslo then got 194016 bytes in 2 s, and 289708 in 3 s after the restarts
plans/removed-file-after-renewal.py PASS: played, missed, unrecorded, record, exit: whole ('513', '88', '0.000', 'sealed', 0); without the newest file ('151', '0', '0.000', 'edited', 1)
plans/renewal-lost-with-disk.py PASS: apply said ['In force, version 0.2.0: source relay oslo rome', 'The keys of source, relay, oslo, rome are renewed. A host that may not write its key file keeps the renewal in its state folder, so give it its whole new folder too.']; 20 s after rome's start, in 2 s, oslo got 192324 bytes and rome 192324; its log: []
plans/renewed-source-goes-dark.py PASS: oslo lacks 0 of the 960 frames from 2 s before the source's old key ended, and got 188000 bytes in the last 2 s
plans/repeated-apply-stays-failed.py PASS: the apply succeeded; 12 s after the standby's return, in 2 s, rome got 0 bytes and oslo 178412; ['the feed final is granted to oslo']
plans/restored-plan-keeps-returned-host.py PASS: 6 s after it was removed, rome got 0 bytes in 2 s, and oslo 190632; `apply --check` exits with 0
plans/unplanned-edge-waits-ten-seconds.py PASS: the planned edge played after 1.8 s, and the one admitted by hand after 1.8 s
sound/audio-error-costs-picture.py PASS: 12 audio packets were missing; 0 of 420 frames missing, 0 foreign bytes, delay 1197/1200/1201 ms (min/median/max); 0 logged as damaged
sound/dvb-audio-stops.py PASS: errors counted: {'pid': 2}; 0 of 420 frames missing, 0 foreign bytes, delay 1199/1200/1201 ms (min/median/max)
sound/loss-between-pictures-skips-sound.py PASS: no video was lost; 1024 of the 1024 packets of sound that came were played, 0 frames were logged as gaps (0 for a busy host), and HLS has 16 of 16 pictures
sound/muxrate-sound-loss-unlogged.py PASS: the decoder's stream has holes of [2.02, 2.02, 2.02] s; the edge logged gaps of [99, 100, 100] frames
sound/pipe-skip-of-sound-unlogged.py PASS: 30% of the stream was skipped, and the edge logged 189 frames as gaps
sound/raw-lost-lump-unlogged.py (open) FAIL: 3 lumps were lost, and 0 frames were logged as gaps
sound/shared-audio-spliced-picture.py PASS: 329 datagrams were lost; of 1622 pictures that the edge gave, no encoder made 0; 0 of those hold packets of both
sound/sound-false-gap-full-datagram.py PASS: 3 datagrams were lost; 0 frames were not played, and 0 were logged as gaps
sound/sound-false-gap.py PASS: 3 datagrams were lost; 0 frames were not played, and 0 were logged as gaps
sound/sound-heal-skips-lag.py PASS: 0 of 66 pieces of sound were not played, or 0.00 s, and 0 twice; steps: []; 0 frames were logged as gaps
sound/sound-late-standby-loses.py PASS: 0 of 51 pieces of sound were not played, or 0.00 s, and 0 twice; steps: []; 0 frames were logged as gaps
sound/sound-leg-return-skips.py PASS: 16 of 417 pieces of sound (768 ms) were not played, and 16 frames were logged as gaps; steps: [(254, 271)]
sound/sound-legs-repeat.py PASS: of 31 pieces of sound, 31 were played, 0 of them again; steps back: []
sound/sound-loss-after-quiet-unlogged.py PASS: 9 frames of sound were not played, and 9 were logged as gaps
sound/sound-loss-as-silence-ends-unlogged.py (open) FAIL: 1 frames were not played, and 0 were logged as gaps
sound/sound-lumps-behind-lose.py PASS: 0 of 47 pieces of sound were not played, or 0.00 s, and 0 twice; steps: []; 0 frames were logged as gaps
sound/sound-pause-at-constant-rate-false-gap.py (open) FAIL: 0 packets were not played, and 50 frames were logged as gaps
sound/sound-quick-heal-false-gap.py PASS: 0 of 57 pieces of sound were not played, and 0 twice; 0 frames were logged as gaps: []
sound/sound-restart-rtp-keeps-jumping.py PASS: in the last 543 datagrams the sequence jumped 0 times, over 0 numbers
sound/sound-standby-behind-repeats.py PASS: of 334 pieces of sound, 334 were played, 0 of them again; steps back: []
sound/sound-step-back-skips-unlogged.py PASS: 0 of 334 pieces of sound were not played, or 0.00 s, and 0 twice; steps: []; 0 frames were logged as gaps
sound/sound-swapped-datagrams-false-gap.py PASS: 0 frames were not played, and 0 were logged as gaps
sound/sound-takeover-loses.py PASS: 0 of 47 pieces of sound were not played [], or 0.00 s; 0 frames were logged as gaps
sound/sound-with-pauses-heal-skips.py (open) FAIL: 22 of 156 pieces of sound were not played, and 0 twice; 21 frames were logged as gaps: ['skipped frames 99 to 119: the source restarted or changed']
sound/steady-tone-replays-pictures.py PASS: the decoders got 43190 frames, 0 of them twice and 0 changed; the order went back 0 times []
sound/two-muxers-sooner-standby-doubles-sound.py (open) FAIL: the encoder made (658, 420) frames of sound and pictures, and the edge played (1086, 418), with 2 logged as gaps; the lead passed 87 times; these say that their input loses packets: ['source']
sources/close-stamps-cost-a-keyframe.py PASS: frames (lacked, logged): {'kill': (6, 7), 'cut': (6, 7)}
sources/cut-off-standby-without-input.py PASS: the decoders lacked {'ny': 0, 'oslo': 730}; the report has missed or unrecorded {'ny': 0, 'oslo': 722}; ny logged 0
sources/cut-picture-hides-shared-encoder.py PASS: 0 pictures played twice; 268 were not played, and the edge logged 268 as gaps; leaps [(421, 690)]
sources/deaf-leader-two-encoders.py PASS: seconds dark while s1 heard nothing for 15 s: {'ena': 0.6, 'eeu': 0.6} (at most 2)
sources/deaf-leader.py PASS: frames missed while s1 heard nothing for 20 s: {'ena': 0, 'eeu': 0} (at most 12)
sources/earlier-encoder-logs-false-gap.py PASS: the edge was dark for 0.27 s at 30 fps, and logged 8 frames as gaps
sources/empty-standby-hides-gap.py PASS: the decoder missed 541 pictures, and the edge logged 540 frames as gaps
sources/everything-restarts.py PASS: 0 of 36 restarts took over 2 s; the slowest in each round [1.47, 1.58, 1.17]
sources/fallback-stays-late.py PASS: 16 to 22 s after the first source took the lead again, frames leave 0 ms after their time
sources/fresh-standby-ahead-skips-unlogged.py PASS: 120 pictures were not played, and the edge logged 120 as gaps
sources/full-disk-restart-rtp-steps-back.py PASS: steps back of the RTP sequence (from, to): []
sources/healed-leader-costs-lag-twice.py PASS: pictures lost in each world: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0]
sources/held-edge-drops-earlier-epoch.py PASS: after 0 of 24 starts an edge lacks frames that were due over 2 s later: []; the gaps' causes: ['the edge was still joining']
sources/hiccups-keep-source-from-leading.py PASS: from 8 to 23 s later, oslo played 450 of 450 frames; the source has taken the lead 2 times
sources/lagging-takeover-rtp-jumps.py PASS: jumps of the sequence in 1889 datagrams: []; frames logged as gaps: 0
sources/late-loan-disorder.py PASS: the decoder got 3973 pictures, 0 of them twice; the order went back 0 times []
sources/latency-change-spoils-takeover.py (open) FAIL: missed {'ny': 50, 'rome': 50}; ny logged ['skipped frames 488 to 512: the latency was shortened', 'skipped frames 2117 to 2141: the latency was shortened']
sources/later-encoder-passes-for-lagging-input.py (open) FAIL: seconds dark: {'ny': 9.8, 'rome': 9.8} (at most 3)
sources/later-encoder-takes-over-late.py PASS: frames (lacked, logged): {'first kill': (6, 7), 'second kill': (8, 9)}
sources/lead-back-after-cut-skips-unlogged.py PASS: 120 pictures were not played, and the edge logged 120 as gaps
sources/lead-returns-in-a-burst.py PASS: at most 1 pictures left the edge within 20 ms; 0 were lost at the takeover
sources/leaders-fast-leg-costs-frames.py (open) FAIL: gaps (when, frames) as the leg failed: {'ny': [[13.32, 2], [21.32, 2], [29.32, 2], [37.32, 1], [37.37, 1]], 'rome': [[13.32, 2], [21.32, 2], [29.32, 2], [37.32, 2], [37.37, 2], [45.32, 1]]}; 5 takeovers
sources/leap-across-restart-unlogged.py (open) FAIL: 107 pictures that the slower leg brought did not play; 0 were logged as gaps
sources/locked-encoder-cuts-in-without-keyframe.py PASS: the second encoder's first picture came this many after its keyframe: {'ny': 0, 'rome': 0}
sources/lumpy-feed-no-takeover.py PASS: the edge gave output in 20 of the 20 seconds from 3 s after the encoder stopped
sources/old-disk-restart-rtp-steps-back.py (open) FAIL: steps back of the RTP sequence (from, to): [(42531, 31678)]
sources/other-encoder-taken-for-same.py PASS: the other encoder began 0 pictures after its keyframe, after a pause of 0.7 s; 20 frames logged as gaps
sources/paused-leader-plays-early.py PASS: at 10 s: 0 frames off, by up to 1 ms; at 25 s: 0 frames off, by up to 1 ms; at 40 s: 0 frames off, by up to 1 ms
sources/pipe-restart-gap-log-wrong.py (open) FAIL: the decoder lacks 17 frames, and 31 are logged as gaps
sources/quick-return-to-other-encoder-dark.py PASS: the edge was dark for 0.06 s
sources/raw-loan-adds-packets.py PASS: 0 of 1198 frames played with packets added, by PID {}; the lead changed 1 times
sources/reconnected-standby-repeats.py (open) PASS: 0 pictures played twice, and 0 never; steps: none
sources/restart-after-takeover-false-gap.py PASS: rome's decoder lacks 19 frames, and the new process logged 23 as gaps
sources/restart-as-wait-ends-logs-false-gap.py PASS: 29 pictures were not played, and the edge logged 29 as gaps
sources/restart-gap-log-wrong.py PASS: plain output: 43 missing, 0 of them not logged, and 0 output yet logged as a gap; later output: 0 missing and not logged
sources/restart-in-split-heal-loses.py (open) FAIL: ny missed 42 frames, from 0.59 s after the healing, and logged ['skipped frames 799 to 829: the source restarted or changed', 'skipped frames 830 to 840: the source restarted or changed']
sources/restart-logs-false-gaps.py PASS: the edge left out 63 frames, and logged 61 as gaps
sources/restart-skips-middle-epoch.py PASS: 0 of 50 restarts lost frames that were owed (edge, s after its start, frames): []; ny missed 1
sources/restart-while-behind-logs-false-gap.py PASS: 25 pictures were not played, and the edge logged 25 as gaps
sources/restart-without-keyframes-dark.py (open) FAIL: oslo lacks 810 frames (27.0 s) of those sent from 3 s after the restart
sources/restarted-clip-dark-unlogged.py (open) FAIL: 178 frames that came over 2 s after the clip's return did not play; 47 were logged as gaps in the whole run
sources/restarted-lagging-standby-repeats.py PASS: 0 pictures played twice; steps back: none
sources/short-pause-of-source-plays-early.py PASS: at 9 s: 0 frames off, by up to 1 ms; at 22 s: 0 frames off, by up to 2 ms; at 35 s: 0 frames off, by up to 1 ms
sources/source-input-goes-empty.py PASS: the decoder missed 0 of 840 pictures; 1 takeovers, 0 stalls logged
sources/source-replaced.py PASS: after some 900 frames the edge played on from frame [929]; the HLS sequence went from 21 to 100035; 0 pictures came twice
sources/spares-from-other-encoder.py PASS: changes of encoder between keyframes: none; frames logged as gaps: 23
sources/split-rtp.py PASS: steps back in the RTP sequence {'ena': [], 'eeu': []} (none allowed); the edges agree [1.27, 1.26, 1.27] s after each healing (at most 2)
sources/stamp-step-moves-playout.py PASS: frames left 1200 ms after they were sent, and a second later 1200 ms
sources/standby-behind-repeats.py PASS: the worst edge missed 0 of 240 frames after the takeover
sources/standby-cannot-catch-up.py PASS: 30 s after its return, the standby's report gives oslo 93 missed and 0.0 s unrecorded; the leader's, 93 and 0.0 s
sources/standby-dropout-hides-shared-encoder.py PASS: 0 pictures played twice; 92 were not played, and the edge logged 92 as gaps; leaps [(269, 271), (418, 510)]
sources/standby-far-ahead.py PASS: the decoder missed 0 pictures at the takeover, and the edge logged 0 as gaps
sources/standby-slate-second-time-dark.py PASS: pauses at the edge (at, seconds): [], watched for 48 s; frames logged as gaps: 9
sources/third-takeover-across-lag-dark.py PASS: pauses at the edge (at, seconds): [(11.6, 5.5), (19.6, 0.4)]; frames logged as gaps: 202
sources/twin-tables-unseat-leader.py (open) FAIL: 1 takeovers; the recording lacks 0 of 478 pictures and has 0 twice; 0 frames logged as gaps; live.ts lacks 0; the last playlist has 0 gaps
sources/two-frame-rates-false-gap.py (open) FAIL: frames logged as gaps, and frames that fit in the time dark at 60 a second: {'ny': (66, 15), 'rome': (9, 17)}
sources/two-muxers-lead-back-skips.py (open) FAIL: 21 pictures were not played; steps: [(457, 479)]
sources/waiting-leaders-dropout-unlogged.py PASS: 227 pictures were not played, and the edge logged 227 as gaps
sources/woken-leader-costs-seconds.py PASS: pictures lost in each world: [-1, 0, 0, 0, 0, 0]
viewers/cut-ends-lone-edges-players.py FAIL: ffmpeg has ended, and showed 0 pictures in the last 12 s; live.m3u8: 300 pictures, 0 errors; playlist served, each second: +++++++++++++++++
viewers/cut-off-edge-playlist.py PASS: of 14 requests 8 to 22 s into the cut, 14 got a 503 and 0 a 200 with an old playlist, up to 0 segments behind the twin's
viewers/cut-off-twin-ends-match-early.py PASS: the player got 420 of the match's last 420 frames; the playlist ended, and stepped back by 0 segments
viewers/cut-off-twin-ends-next-match.py PASS: from 2 s after kick-off, while a twin played, 0 of 41 viewers were given the ended playlist, and 0 none
viewers/cut-off-twin-holds-requests.py PASS: the players' longest requests took [0.5, 0.2, 0.5, 0.5, 0.2, 0.2] s, and they got [134, 134, 134, 134, 134, 127] parts of about 130
viewers/discontinuity-count-falls.py PASS: the discontinuity sequence was 8 before the restart, and at least 13 after it
viewers/hls-first-group.py PASS: 0 of 5 listed segments hold no keyframe; target ['12']
viewers/hls-names-return.py PASS: 0 of 6 segment names have other bytes than before the restart []; the last segment was number 9 then, and is 100020 now
viewers/last-feed-not-default.py PASS: the two edges answer /live.m3u8 with [200, 200] and /feeds/b/live.m3u8 with [200, 200]
viewers/monitor-token-readable.py PASS: the node runs: True; the file's mode is 640
viewers/next-match-takes-viewers-end.py PASS: the player got 240 of the match's last 240 frames; 0 listed segments were refused
viewers/proxy-falls-back-to-dead-twin.py PASS: the players' longest requests took [0.5, 0.5, 0.5] s, and they got [156, 154, 156] parts of about 155; the second twin's gaps: [(1, 'damaged before the source')]
viewers/proxy-stream-from-cut-off-twin.py PASS: in 8 s the four viewers got [233, 233, 203, 203] pictures
viewers/proxy-stream-times-out.py PASS: the four viewers got [293, 293, 293, 293] pictures, with status ['200', '200', '200', '200']
viewers/proxy-waits-for-dead-twin.py PASS: the players' longest requests took [0.5, 0.5, 0.5] s, and they got [142, 144, 144] parts of about 140
viewers/restarted-edge-never-serves.py PASS: the edge played 1616 of 2100 frames; each second: {'8080/live.m3u8': '---------------+++++++++++++++++++++++++++++++++++++++++++++', '7082/health': '---------------+++++++++----+++++++++----+++++++++----++++++', '8081/live.m3u8': '++++++++++++++++++++++++++++++++++++++++++++++++++++++++++++'}
viewers/short-url-after-restart.py PASS: /live.m3u8 is served: at first True, after the reload False, after the restart False; the reload warned: False
viewers/split-hls.py PASS: 0 of 120 segments under two numbers and 0 names with two contents (none allowed); both edges served 110 (at least 80)
viewers/stamp-jump-costs-segment.py PASS: HLS lacks 0 pictures from before the jump that the edge played []; the playlist has 0 gap segments; the edge logged 0 frames in gaps
viewers/stream-after-change-of-sender.py PASS: the viewer's first picture of the second encoder is number 0 of its group; 0 pictures came without their keyframe, and the edge logged 0 skipped frames
viewers/stream-after-long-gap.py PASS: 599 pictures, each run starting at a keyframe
viewers/thin-line-viewer-memory.py PASS: memory went from 140 to 140 MiB while 51 MiB were played; playlist at first: True
viewers/twin-gap-skips-segment.py PASS: 0 of 86 playlists said to skip what the proxy serves whole: []; the cut twin logged 16 frames in gaps, the other 0 gaps
viewers/twin-restart-skips-segments.py PASS: the players got [1198, 1177, 1155] pictures and skipped [0, 0, 0]
viewers/two-muxers-break-hls.py PASS: 0 of the pictures from 6 s to 12 s are in no listed segment; 1 gap or discontinuity tags; the edge logged 0 frames as gaps
viewers/two-muxers-in-step-hls-loses-pictures.py (open) FAIL: the outputs got every picture; HLS lacks 42 [258, 299], and its highest segment is number 100007
viewers/viewer-after-seam.py PASS: live.ts gave 780 pictures, 0 of them without their references ([]..[]); the edge logged 90 frames in gaps
viewers/watch-long-groups.py (open) FAIL: pictures in each second: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]; the edge logged 0 frames in gaps; []
viewers/watch-open-groups.py PASS: pictures in each second: [30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 31, 30, 30, 30, 30, 30, 30, 30]; the edge logged 1 frames in gaps; []
viewers/watch-sound-stops-pictures.py PASS: pictures in each second: [30, 30, 30, 30, 30, 30, 31, 29, 30, 30, 30, 30, 30, 30, 31, 30, 30, 30, 30, 30]; the edge logged 0 frames in gaps; []
viewers/watch-steps-back-in-pause.py PASS: steps back (second, ms): []; 9 pictures after the pause, the first 4.4 s after it
```

## The 23 of the latest independent check

These ran at 14:03, twelve at once on six processors, at a load of about 90. All passed as control runs, on the new rig.

```text
account/availability-unexplained.py (open) FAIL: the decoder got 867 of 1200 frames; the report says played 867 and 72.249%, with these seconds lost: none in the CSV, none in the JSON
account/backup-lacks-matches.py (open) FAIL: the match's report was [('oslo', 360, 0, 100.0)]; these differ: {'the backup': 'the stored plan has no match named semi; it has none', 'the source, under the next plan': 'the stored plan has no match named semi; it has final', 'a later backup': 'the stored plan has no match named semi; it has none'}
account/slate-counts-as-match.py (open) FAIL: the decoder got 8.0 s of the match's 30 s; the report gives 100.0%, and for the slate nothing
alerts/doctor-misses-thin-line.py (open) FAIL: oslo played 37% of frames; 3 of 3 runs of the doctor were wrong ['exit 0: The feed would play, but what is marked RISK could break the promises.']
decisions/overrun-goes-dark-unwarned.py (open) FAIL: on-air exited with 0 and said "Done: the feed is on air. 2 of this node's 2 neighbours have confirmed it, and p"; 8 s into extra time oslo got 0 bytes in 3 s; warnings of the end beforehand: none
decisions/rights-are-public.py (open) FAIL: of 16 answers and files at oslo, these tell of the other taker: {'controls': ['name', 'grant'], 'node.state/controls': ['name', 'grant']}
decisions/rights-do-not-fit.py (open) FAIL: for 450 sites, plan exited with 1 and said 'the rights take 3078 KB, and may take at most 178 KB'
inputs/loss-without-stamps-unlogged.py (open) FAIL: the decoder lacks 60 pictures; the edge logs gaps of 0; the report says 0 missed, 2.031 s with no input
inputs/mpts-first-program-costs-others.py (open) FAIL: 92 of 630 pictures of the flawless program lack packets, from 12.0 to 15.0 s; the edge logs 1 frames in gaps
lines/bucket-line-is-flooded.py (open) FAIL: on a line of 1912 kbps under a feed of 2125, oslo played 73% of frames (at least 50%) and was sent 1.82 times what the line carried (at most 1.5); rome lacks 0 of 2000 frames
peers/rist-bonded-paths-ask-for-all.py (open) FAIL: 1303 packets were sent again for 2608 of the feed, with none lost on the way; 0 frames missing
peers/rist-multicast-never-repairs.py (open) FAIL: the RIST receiver lacks 26 of 390 frames that the UDP output got
peers/rist-no-return-path.py (open) FAIL: the RIST receiver lacks 16 of 839 frames that the UDP output got, in 4 holes [295, 844]
peers/rist-sender-ignored-in-silence.py (open) FAIL: 240 of 240 frames missing; warnings about the input: []; its last state: 'rist://@127.0.0.1:5100: listening on 127.0.0.1:5100'
peers/srt-receivers-latency-outgrows-buffer.py (open) FAIL: the edge logs ['srt://127.0.0.1:9000: hung up on 127.0.0.1:9000, which does not keep up']
plans/one-taker-blocks-apply.py (open) FAIL: apply exited with 1 and said 'Nothing was changed, since this folder does not know of a change to the file of oslo. Put it in the plan, or add --force to make these changes: In force, version 0.2.0: s'; rome's new output is dark; whether oslo's old and new ports play: [False, True] before, [False, True] after
sources/scrambled-takeover-repeats.py (open) FAIL: 24 pictures played twice, steps back: [(298, 268)]; 0 missing, and the edge logs gaps of 7
viewers/programme-bandwidth-from-slate.py (open) FAIL: told {'high': 154912, 'low': 154912}, needs {'high': 3239616, 'low': 651232} bits a second
viewers/programme-dead-feed-freezes-watch.py (open) FAIL: it was on pictures 320 wide; then, in each second: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0]; the page says 'Waiting for the feed'; the programme lists ['high', 'low']
viewers/programme-of-two-clocks-stalls.py (open) FAIL: pictures in each second: [29, 0, 29, 0, 23, 16, 7, 11, 0, 11]; the edge does not warn
viewers/refresh-point-after-timing-unseen.py (open) FAIL: UDP: 0 frames missing; segments of up to 12.0 s; live.m3u8: 0 pictures, 1 errors (http://127.0.0.1:8080/live.m3u8: Server returned 5XX Server Error reply); live.ts: 103 pictures, 116 errors ([h264 @ 0x563b60556680] non-existing PPS 0 referenced)
viewers/watch-dark-on-broadcast-tables.py (open) FAIL: pictures in each second: [0, 0, 0, 0, 0, 0, 0, 0]; the page says 'Waiting for the feed'
viewers/watch-dolby-sound.py (open) FAIL: pictures in each second: [0, 0, 0, 0, 0, 0, 0, 0]; 0 bytes of sound decoded; the page says 'Waiting for the feed'
```
