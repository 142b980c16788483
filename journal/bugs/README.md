# Bugs, by subject and cause

Each entry says how a bug showed, its cause and what was tried. Most share their name with a script in [tests/cases](../../tests/cases).
An entry tells of the code as it then was, so only the [known issues](../../docs/known-issues.md) say what is still open.
The grouping is model-labelled from each entry's first account of its cause, which is sometimes a guess.

## The report and the as-run record

- **Time of which no source told was owed wrongly, or not at all.**
  [all-hosts-down-not-in-report](all-hosts-down-not-in-report.md), [claim-before-death-hides-outage](claim-before-death-hides-outage.md),
  [dead-source-owes-time-without-right](dead-source-owes-time-without-right.md), [freeze-on-air-bills-the-break](freeze-on-air-bills-the-break.md),
  [input-back-while-source-away](input-back-while-source-away.md), [late-encoder-not-in-match-report](late-encoder-not-in-match-report.md),
  [match-begins-with-no-source](match-begins-with-no-source.md), [match-without-source-is-not-owed](match-without-source-is-not-owed.md),
  [off-air-night-is-owed](off-air-night-is-owed.md), [off-air-source-stopped](off-air-source-stopped.md),
  [power-off-after-off-air-bills-the-break](power-off-after-off-air-bills-the-break.md), [power-off-after-on-air-hides-outage](power-off-after-on-air-hides-outage.md),
  [restart-backdates-late-right](restart-backdates-late-right.md), [restart-owes-abandoned-match](restart-owes-abandoned-match.md),
  [restored-record-hides-lost-match](restored-record-hides-lost-match.md), [right-begins-in-a-freeze](right-begins-in-a-freeze.md),
  [silence-outlasts-a-frozen-source](silence-outlasts-a-frozen-source.md), [source-down-at-kick-off-excused](source-down-at-kick-off-excused.md),
  [source-outage-not-in-match-report](source-outage-not-in-match-report.md), [sources-leave-as-the-match-ends](sources-leave-as-the-match-ends.md),
  [span-hides-absence-without-input](span-hides-absence-without-input.md), [wall-forgets-a-dead-leaders-time](wall-forgets-a-dead-leaders-time.md)
- **A cut-off or restarted source's stale word was believed.**
  [cut-off-slate-bills-the-break](cut-off-slate-bills-the-break.md), [cut-off-source-excuses-extra-time](cut-off-source-excuses-extra-time.md),
  [cut-off-source-owes-withdrawn-match](cut-off-source-owes-withdrawn-match.md), [cut-off-source-stays-off-air](cut-off-source-stays-off-air.md),
  [restarted-source-forgets-dead-site](restarted-source-forgets-dead-site.md), [right-returns-unrecorded](right-returns-unrecorded.md),
  [rotated-key-confuses-recall](rotated-key-confuses-recall.md)
- **The record did not say when a site, right or feed began or ended.**
  [dropped-feed-still-owed](dropped-feed-still-owed.md), [end-of-match-in-no-column](end-of-match-in-no-column.md),
  [feed-dropped-with-leader-is-owed](feed-dropped-with-leader-is-owed.md), [feed-out-of-plan-is-owed](feed-out-of-plan-is-owed.md),
  [frozen-edge-billed-between-matches](frozen-edge-billed-between-matches.md), [match-share-without-right](match-share-without-right.md),
  [old-day-removed-hides-outage](old-day-removed-hides-outage.md), [readmitted-site-is-charged](readmitted-site-is-charged.md),
  [removed-site-still-charged](removed-site-still-charged.md), [replaced-host-outage-is-excused](replaced-host-outage-is-excused.md),
  [report-before-right](report-before-right.md), [returned-site-down-is-excused](returned-site-down-is-excused.md),
  [rotated-site-down-is-excused](rotated-site-down-is-excused.md), [site-never-came](site-never-came.md)
- **A host was billed to the wrong site.**
  [host-moved-to-another-site](host-moved-to-another-site.md), [moved-host-bills-new-site](moved-host-bills-new-site.md),
  [moved-host-false-unrecorded](moved-host-false-unrecorded.md), [new-sites-outage-goes-to-old-name](new-sites-outage-goes-to-old-name.md),
  [renamed-site-is-charged](renamed-site-is-charged.md)
- **Lost frames were guessed from time, numbers or stamps.**
  [cut-in-break-report](cut-in-break-report.md), [freeze-counted-twice](freeze-counted-twice.md),
  [frozen-edge-erases-loss](frozen-edge-erases-loss.md), [frozen-source-counts-loss-twice](frozen-source-counts-loss-twice.md),
  [keyframe-wait-after-a-break-in-no-column](keyframe-wait-after-a-break-in-no-column.md), [late-encoder-billed-as-site-down](late-encoder-billed-as-site-down.md),
  [late-numbers-counted-again](late-numbers-counted-again.md), [new-timeline-billed-as-missed](new-timeline-billed-as-missed.md),
  [quick-restart-not-in-report](quick-restart-not-in-report.md), [shorter-latency-unrecorded](shorter-latency-unrecorded.md),
  [silence-from-off-air-misses-nothing](silence-from-off-air-misses-nothing.md), [stamps-across-a-break-hide-loss](stamps-across-a-break-hide-loss.md),
  [stuttering-encoder-billed-as-site-down](stuttering-encoder-billed-as-site-down.md), [twin-cut-off-across-a-break](twin-cut-off-across-a-break.md),
  [twin-killed-billed-as-missed](twin-killed-billed-as-missed.md)
- **The report's span was cut out before its time was classed.**
  [adjoining-spans-differ](adjoining-spans-differ.md), [early-outage-counts-as-joining](early-outage-counts-as-joining.md)
- **A date was taken for elapsed time.**
  [corrected-date-billed-as-outage](corrected-date-billed-as-outage.md), [date-put-right-at-restart](date-put-right-at-restart.md),
  [paused-source-hides-outage](paused-source-hides-outage.md), [wrong-date-counts-twice](wrong-date-counts-twice.md)
- **An output's name or lifetime was not recorded.**
  [added-early-output-charged](added-early-output-charged.md), [early-output-charged-after-removal](early-output-charged-after-removal.md),
  [outputs-share-a-name](outputs-share-a-name.md), [replaced-output-is-charged](replaced-output-is-charged.md),
  [restart-swaps-output-names](restart-swaps-output-names.md), [returning-outputs-swap-names](returning-outputs-swap-names.md),
  [stale-output-list-excuses-outage](stale-output-list-excuses-outage.md)
- **The record counted as played what no receiver got.**
  [audio-loss-not-in-report](audio-loss-not-in-report.md), [deaf-receiver-counts-as-played](deaf-receiver-counts-as-played.md),
  [dropped-feed-srt-tail-counts-as-played](dropped-feed-srt-tail-counts-as-played.md), [no-output-billed-as-played](no-output-billed-as-played.md),
  [rist-receiver-dies](rist-receiver-dies.md), [srt-listener-no-decoder](srt-listener-no-decoder.md),
  [srt-outage-not-in-report](srt-outage-not-in-report.md), [srt-tail-counts-as-played](srt-tail-counts-as-played.md),
  [viewers-hide-dead-decoder](viewers-hide-dead-decoder.md)
- **Entries never reached a source's disk.**
  [dropped-feed-loses-last-entries](dropped-feed-loses-last-entries.md), [full-disk-then-restart](full-disk-then-restart.md),
  [match-end-drops-record](match-end-drops-record.md), [old-disk-report](old-disk-report.md),
  [removed-site-loses-last-entry](removed-site-loses-last-entry.md), [report-at-withdrawal](report-at-withdrawal.md),
  [revoked-site-loses-last-second](revoked-site-loses-last-second.md), [standby-cannot-catch-up](standby-cannot-catch-up.md),
  [three-sources-half-record](three-sources-half-record.md)
- **A seal vouched for too much, or a copy broke it.**
  [copy-while-running](copy-while-running.md), [cut-record-is-sealed](cut-record-is-sealed.md),
  [full-disk-leaves-drafts](full-disk-leaves-drafts.md), [new-admitting-key](new-admitting-key.md),
  [old-format-file-overrides-seal](old-format-file-overrides-seal.md), [other-nodes-file-is-sealed](other-nodes-file-is-sealed.md),
  [removed-file-after-renewal](removed-file-after-renewal.md), [renewal-seals-foreign-file](renewal-seals-foreign-file.md),
  [restore-skips-longer-file](restore-skips-longer-file.md), [restore-while-running](restore-while-running.md),
  [revoked-key-seals](revoked-key-seals.md)

## The wall, alerts and the doctor

- **Two parts disagreed on what is off air.**
  [alerts-between-matches](alerts-between-matches.md), [break-raises-was-down](break-raises-was-down.md),
  [controls-lists-ended-off-air](controls-lists-ended-off-air.md), [cut-off-standby-silences-overrun](cut-off-standby-silences-overrun.md),
  [dead-source-shown-off-air](dead-source-shown-off-air.md), [half-time-arms-the-break](half-time-arms-the-break.md),
  [off-air-feed-hides-dark-edge](off-air-feed-hides-dark-edge.md), [off-air-outlasts-source-restart](off-air-outlasts-source-restart.md),
  [off-air-slate-raises-alerts](off-air-slate-raises-alerts.md), [red-at-kick-off](red-at-kick-off.md),
  [restart-after-break-mutes-was-down](restart-after-break-mutes-was-down.md)
- **A node that was idle, stopped or never heard was misjudged.**
  [alerts-key-without-right](alerts-key-without-right.md), [alerts-site-named-host](alerts-site-named-host.md),
  [alerts-stopped-site](alerts-stopped-site.md), [doctor-before-first-edge](doctor-before-first-edge.md),
  [doctor-before-the-right](doctor-before-the-right.md), [doctor-other-feed](doctor-other-feed.md),
  [idle-relay-dies-unseen](idle-relay-dies-unseen.md), [planned-relay-down-unseen](planned-relay-down-unseen.md),
  [restarting-edge-raises-no-alert](restarting-edge-raises-no-alert.md), [standby-misses-a-goodbye](standby-misses-a-goodbye.md)
- **A loss or stall got the wrong cause or count.**
  [cut-takes-late-wakings](cut-takes-late-wakings.md), [freeze-blamed-on-source](freeze-blamed-on-source.md),
  [lumps-blamed-on-host](lumps-blamed-on-host.md), [lumpy-feed-false-stalls](lumpy-feed-false-stalls.md),
  [no-stall-after-restart](no-stall-after-restart.md), [reload-output-false-dark](reload-output-false-dark.md),
  [stopped-edge-logs-cut-off](stopped-edge-logs-cut-off.md), [wall-folds-before-the-gap](wall-folds-before-the-gap.md),
  [wall-test-unexcused-waking](wall-test-unexcused-waking.md)

## Rights, controls and revocations

- **Changes were ordered by a machine's date.**
  [all-feeds-overruled](all-feeds-overruled.md), [date-step-rights](date-step-rights.md),
  [fast-desk-locks-operators-out](fast-desk-locks-operators-out.md), [fast-host-dates-a-control](fast-host-dates-a-control.md),
  [old-beacon-revives-a-right](old-beacon-revives-a-right.md), [regranted-right-keeps-old-date](regranted-right-keeps-old-date.md),
  [revoke-with-a-slow-date](revoke-with-a-slow-date.md), [rights-pages-mixed](rights-pages-mixed.md)
- **Tables of rights that crossed were merged wrongly.**
  [crossed-grant-to-all-is-lost](crossed-grant-to-all-is-lost.md), [crossed-tables-block-commands](crossed-tables-block-commands.md),
  [cut-down-grant-outlives-withdrawal](cut-down-grant-outlives-withdrawal.md), [cut-down-match-loses-feed](cut-down-match-loses-feed.md),
  [failed-grant-outlasts-regions-withdrawal](failed-grant-outlasts-regions-withdrawal.md), [failed-grant-undoes-withdrawal](failed-grant-undoes-withdrawal.md),
  [grant-at-a-stale-relay](grant-at-a-stale-relay.md), [grant-at-an-empty-relay](grant-at-an-empty-relay.md),
  [grant-at-an-old-disk-falls-later](grant-at-an-old-disk-falls-later.md), [large-apply-drops-grant](large-apply-drops-grant.md),
  [moved-match-undoes-withdrawal](moved-match-undoes-withdrawal.md), [new-host-of-left-out-site-plays](new-host-of-left-out-site-plays.md),
  [regions-grant-undoes-withdrawal](regions-grant-undoes-withdrawal.md), [twice-cut-grant-darkens-edge](twice-cut-grant-darkens-edge.md),
  [unforced-file-overrules](unforced-file-overrules.md), [withdrawal-takes-other-match](withdrawal-takes-other-match.md)
- **A failed or half-spread change counted as confirmed, or the reverse.**
  [done-beside-idle-edge](done-beside-idle-edge.md), [done-on-a-full-disk](done-on-a-full-disk.md),
  [failed-apply-undoes-grant](failed-apply-undoes-grant.md), [failed-apply-weakens-reloaded-plan](failed-apply-weakens-reloaded-plan.md),
  [failed-site-undoes-confirmed-one](failed-site-undoes-confirmed-one.md), [file-at-cut-off-node-undoes-grant](file-at-cut-off-node-undoes-grant.md),
  [half-spread-stops-saving](half-spread-stops-saving.md), [killed-at-done](killed-at-done.md),
  [killed-command-counts-as-confirmed](killed-command-counts-as-confirmed.md), [planned-failed-apply-undoes-grant](planned-failed-apply-undoes-grant.md),
  [repeated-apply-stays-failed](repeated-apply-stays-failed.md), [rights-half-spread](rights-half-spread.md),
  [withdraw-waits-into-a-grant](withdraw-waits-into-a-grant.md)
- **What a key had signed fell when it was revoked.**
  [aborted-apply-voids-rights](aborted-apply-voids-rights.md), [cut-off-new-source-revives-undone-control](cut-off-new-source-revives-undone-control.md),
  [emptied-relay-revives-undone-control](emptied-relay-revives-undone-control.md), [fast-desk-revives-undone-control](fast-desk-revives-undone-control.md),
  [late-relay-revives-undone-control](late-relay-revives-undone-control.md), [operator-leaves](operator-leaves.md),
  [owners-undoing-has-no-issuer](owners-undoing-has-no-issuer.md), [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md),
  [restarted-new-source-revives-undone-control](restarted-new-source-revives-undone-control.md), [revocation-misses-relays-table](revocation-misses-relays-table.md),
  [revocation-undoes-relays-plan](revocation-undoes-relays-plan.md), [revocation-undoes-withdrawals](revocation-undoes-withdrawals.md),
  [revoked-operator-undoes-owners-plan](revoked-operator-undoes-owners-plan.md), [revoked-relay-keeps-operator](revoked-relay-keeps-operator.md),
  [revoked-source-revives-undone-control](revoked-source-revives-undone-control.md), [rotation-drops-controls](rotation-drops-controls.md),
  [slow-desk-revives-undone-control](slow-desk-revives-undone-control.md), [slow-plan-revives-undone-control](slow-plan-revives-undone-control.md),
  [source-made-relay-revives-undone-control](source-made-relay-revives-undone-control.md), [stale-relay-revives-undone-control](stale-relay-revives-undone-control.md),
  [undone-control-returns](undone-control-returns.md)
- **A revocation missed a key or a node.**
  [apply-goes-to-revoked-relay](apply-goes-to-revoked-relay.md), [apply-keeps-removed-operator](apply-keeps-removed-operator.md),
  [apply-makes-revoked-relay-awaited](apply-makes-revoked-relay-awaited.md), [relay-fed-without-revocations](relay-fed-without-revocations.md),
  [revocation-past-the-limit](revocation-past-the-limit.md), [revoked-operator-still-applies](revoked-operator-still-applies.md),
  [revoked-operators-output-stays](revoked-operators-output-stays.md), [revoked-source-plays-on](revoked-source-plays-on.md),
  [revoked-source-returns](revoked-source-returns.md), [rotated-key](rotated-key.md)
- **A command did or listed other than it said.**
  [controls-lists-undone](controls-lists-undone.md), [grant-opens-all](grant-opens-all.md),
  [latency-below-encoder-delay](latency-below-encoder-delay.md), [refused-latency-undoes-last](refused-latency-undoes-last.md),
  [withdraw-every-feed](withdraw-every-feed.md), [withdraw-match-takes-another](withdraw-match-takes-another.md)
- **A right ended too soon, or arrived too late.**
  [match-end-cuts-late-output](match-end-cuts-late-output.md), [match-right-cuts-the-end](match-right-cuts-the-end.md),
  [rights-reach-edges-slowly](rights-reach-edges-slowly.md), [timed-right-below-a-relay](timed-right-below-a-relay.md)

## Plans and keys

- **A host lost, dropped or lacked its part of the plan.**
  [allow-paths-undoes-plan](allow-paths-undoes-plan.md), [applied-plan-lost-with-disk](applied-plan-lost-with-disk.md),
  [cut-after-apply-undoes-it](cut-after-apply-undoes-it.md), [empty-disk-feeds-removed-output](empty-disk-feeds-removed-output.md),
  [lone-server-loses-applied-plan](lone-server-loses-applied-plan.md), [moved-servers-leave-edges-dark](moved-servers-leave-edges-dark.md),
  [new-relay-and-cut-undo-plan](new-relay-and-cut-undo-plan.md), [unplanned-edge-waits-ten-seconds](unplanned-edge-waits-ten-seconds.md)
- **`plan` or `apply` misread what had gone before.**
  [apply-revokes-hand-admitted](apply-revokes-hand-admitted.md), [apply-undoes-pushed-change](apply-undoes-pushed-change.md),
  [old-plans-rights-refused](old-plans-rights-refused.md), [plan-forgets-later-host](plan-forgets-later-host.md),
  [plan-hands-out-revoked-key](plan-hands-out-revoked-key.md), [plan-restored](plan-restored.md),
  [pushed-folder-blocks-apply](pushed-folder-blocks-apply.md), [renamed-host-gives-no-answer](renamed-host-gives-no-answer.md),
  [restored-plan-keeps-returned-host](restored-plan-keeps-returned-host.md)
- **An interrupted command left half of its work.**
  [aborted-apply-comes-back](aborted-apply-comes-back.md), [plan-interrupted](plan-interrupted.md),
  [stopped-apply-revokes-source](stopped-apply-revokes-source.md)
- **A key's renewal or expiry was not followed through.**
  [check-passes-expired-key](check-passes-expired-key.md), [copied-renewal-stops-source](copied-renewal-stops-source.md),
  [hand-renewal-loses-applied-plan](hand-renewal-loses-applied-plan.md), [link-keys-outlast-five-minutes](link-keys-outlast-five-minutes.md),
  [own-feed-added](own-feed-added.md), [own-feed-standby](own-feed-standby.md),
  [plan-in-a-wrong-year](plan-in-a-wrong-year.md), [reload-takes-expired-key](reload-takes-expired-key.md),
  [renewal-lost-with-disk](renewal-lost-with-disk.md), [renewed-source-goes-dark](renewed-source-goes-dark.md),
  [renewed-standby-signs-no-spares](renewed-standby-signs-no-spares.md)
- **A file's check passed or refused the wrong thing.**
  [checked-file-does-not-start](checked-file-does-not-start.md), [monitor-token-readable](monitor-token-readable.md),
  [one-file-two-spellings](one-file-two-spellings.md), [package-refuses-planned-recording](package-refuses-planned-recording.md),
  [plan-region-typo](plan-region-typo.md), [reload-deep-key](reload-deep-key.md),
  [rist-options](rist-options.md), [rist-simple-cannot-work](rist-simple-cannot-work.md),
  [srt-options](srt-options.md)

## The source's input

- **A slower copy of the input passed for a new stream.**
  [congested-leg-takes-the-lead](congested-leg-takes-the-lead.md), [second-sender-repeats](second-sender-repeats.md),
  [slate-cuts-into-slow-leg](slate-cuts-into-slow-leg.md), [slate-lets-slow-sender-repeat](slate-lets-slow-sender-repeat.md),
  [slow-leg-change-loses](slow-leg-change-loses.md), [slow-leg-loses-restart](slow-leg-loses-restart.md),
  [slow-leg-repeats](slow-leg-repeats.md), [slow-leg-repeats-after-restart](slow-leg-repeats-after-restart.md),
  [slow-leg-repeats-after-slate](slow-leg-repeats-after-slate.md), [slow-leg-repeats-at-source-start](slow-leg-repeats-at-source-start.md),
  [slow-leg-repeats-missed-restart](slow-leg-repeats-missed-restart.md), [slow-leg-repeats-opening](slow-leg-repeats-opening.md),
  [slow-leg-unseats-working-one](slow-leg-unseats-working-one.md), [stalled-slow-leg-repeats-after-restart](stalled-slow-leg-repeats-after-restart.md),
  [tee-legs-repeat-pictures](tee-legs-repeat-pictures.md)
- **A new stream passed for a copy or a repeat.**
  [b-frames-without-dts](b-frames-without-dts.md), [fallback-slate-stays-dark](fallback-slate-stays-dark.md),
  [fast-leg-held-after-restart](fast-leg-held-after-restart.md), [flapping-encoder-blocks-backup](flapping-encoder-blocks-backup.md),
  [legs-colour-bars](legs-colour-bars.md), [loop-loses-first-picture](loop-loses-first-picture.md),
  [restart-into-a-jump](restart-into-a-jump.md), [same-opening-slate-stays-dark](same-opening-slate-stays-dark.md)
- **A change of copy lost, cut or hurried pictures.**
  [fast-leg-return-costs-frames](fast-leg-return-costs-frames.md), [returning-leg-plays-early](returning-leg-plays-early.md),
  [stale-leg-leaves-in-a-burst](stale-leg-leaves-in-a-burst.md), [two-legs-return-in-a-burst](two-legs-return-in-a-burst.md),
  [uneven-legs-play-half-keyframe](uneven-legs-play-half-keyframe.md)
- **A leap forward was not counted.**
  [leap-across-restart-unlogged](leap-across-restart-unlogged.md), [leg-return-skips-unlogged](leg-return-skips-unlogged.md),
  [pipe-skip-unlogged](pipe-skip-unlogged.md), [reload-adds-leg-skips-unlogged](reload-adds-leg-skips-unlogged.md),
  [reload-swaps-leg-skips-unlogged](reload-swaps-leg-skips-unlogged.md), [rist-caller-outage-unlogged](rist-caller-outage-unlogged.md),
  [rtp-leg-returns-leaps-unlogged](rtp-leg-returns-leaps-unlogged.md), [shorter-input-latency-skips-unlogged](shorter-input-latency-skips-unlogged.md)
- **Late packets passed for a new sender, or the reverse.**
  [encoder-port-changes](encoder-port-changes.md), [rist-restart-is-ignored](rist-restart-is-ignored.md),
  [rist-simple-second-sender](rist-simple-second-sender.md), [rist-simple-sender-restart](rist-simple-sender-restart.md),
  [rist-slow-path-spoils-feed](rist-slow-path-spoils-feed.md), [rtp-copies-after-new-count](rtp-copies-after-new-count.md),
  [rtp-late-copies-splice](rtp-late-copies-splice.md), [srt-fixed-port-restart](srt-fixed-port-restart.md)
- **Counters and stamps hid a loss, or suggested one.**
  [frame-rate-changed](frame-rate-changed.md), [loss-after-encoders-skip](loss-after-encoders-skip.md),
  [paced-skip-costs-picture](paced-skip-costs-picture.md), [raw-dropout-inside-a-picture](raw-dropout-inside-a-picture.md),
  [raw-dropout-unlogged](raw-dropout-unlogged.md), [seam-loss-unlogged-by-count](seam-loss-unlogged-by-count.md),
  [seam-wait-costs-keyframe](seam-wait-costs-keyframe.md), [slow-pictures-full-datagrams](slow-pictures-full-datagrams.md),
  [uneven-rate-costs-picture](uneven-rate-costs-picture.md), [variable-rate-hides-cut-picture](variable-rate-hides-cut-picture.md),
  [whole-picture-lost-unlogged](whole-picture-lost-unlogged.md)
- **What was left of a lost picture played.**
  [borrowed-tail-plays-as-frame](borrowed-tail-plays-as-frame.md), [lost-pictures-packets-join-frame](lost-pictures-packets-join-frame.md),
  [lost-pictures-sound-plays-as-frame](lost-pictures-sound-plays-as-frame.md), [lost-pictures-tail-plays-as-frame](lost-pictures-tail-plays-as-frame.md),
  [lost-pictures-tail-with-pcr-plays](lost-pictures-tail-with-pcr-plays.md), [pipe-skip-plays-half-picture](pipe-skip-plays-half-picture.md)
- **An input without pictures counted as alive.**
  [first-leg-goes-empty](first-leg-goes-empty.md), [pictures-stop-mux-runs](pictures-stop-mux-runs.md),
  [small-junk-holds-input](small-junk-holds-input.md), [source-input-goes-empty](source-input-goes-empty.md)
- **A file or pipe was paced or reopened wrongly.**
  [emptied-clip-spins](emptied-clip-spins.md), [file-changes-pids](file-changes-pids.md),
  [pipe-by-path-spins](pipe-by-path-spins.md), [pipe-changes-pids](pipe-changes-pids.md),
  [pipe-cuts-thin-clip](pipe-cuts-thin-clip.md), [pipe-keeps-start-backlog](pipe-keeps-start-backlog.md),
  [pipe-made-again](pipe-made-again.md)

## Sound

- **A rule knew only pictures.**
  [pipe-skip-of-sound-unlogged](pipe-skip-of-sound-unlogged.md), [sound-heal-skips-lag](sound-heal-skips-lag.md),
  [sound-late-standby-loses](sound-late-standby-loses.md), [sound-leg-return-skips](sound-leg-return-skips.md),
  [sound-legs-repeat](sound-legs-repeat.md), [sound-lumps-behind-lose](sound-lumps-behind-lose.md),
  [sound-restart-rtp-keeps-jumping](sound-restart-rtp-keeps-jumping.md), [sound-standby-behind-repeats](sound-standby-behind-repeats.md),
  [sound-step-back-skips-unlogged](sound-step-back-skips-unlogged.md), [sound-takeover-loses](sound-takeover-loses.md),
  [sound-with-pauses-heal-skips](sound-with-pauses-heal-skips.md)
- **Lost sound was misjudged.**
  [audio-error-costs-picture](audio-error-costs-picture.md), [dvb-audio-stops](dvb-audio-stops.md),
  [loss-between-pictures-skips-sound](loss-between-pictures-skips-sound.md), [muxrate-sound-loss-unlogged](muxrate-sound-loss-unlogged.md),
  [raw-lost-lump-unlogged](raw-lost-lump-unlogged.md), [sound-false-gap](sound-false-gap.md),
  [sound-false-gap-full-datagram](sound-false-gap-full-datagram.md), [sound-loss-after-quiet-unlogged](sound-loss-after-quiet-unlogged.md),
  [sound-loss-as-silence-ends-unlogged](sound-loss-as-silence-ends-unlogged.md), [sound-pause-at-constant-rate-false-gap](sound-pause-at-constant-rate-false-gap.md),
  [sound-swapped-datagrams-false-gap](sound-swapped-datagrams-false-gap.md)
- **Equal packets were taken to prove a place in the stream.**
  [shared-audio-spliced-picture](shared-audio-spliced-picture.md), [steady-tone-replays-pictures](steady-tone-replays-pictures.md),
  [two-muxers-sooner-standby-doubles-sound](two-muxers-sooner-standby-doubles-sound.md)

## Two sources, and restarts

- **Two encoders were taken for one.**
  [close-stamps-cost-a-keyframe](close-stamps-cost-a-keyframe.md), [earlier-encoder-logs-false-gap](earlier-encoder-logs-false-gap.md),
  [later-encoder-passes-for-lagging-input](later-encoder-passes-for-lagging-input.md), [later-encoder-takes-over-late](later-encoder-takes-over-late.md),
  [locked-encoder-cuts-in-without-keyframe](locked-encoder-cuts-in-without-keyframe.md), [other-encoder-taken-for-same](other-encoder-taken-for-same.md),
  [quick-return-to-other-encoder-dark](quick-return-to-other-encoder-dark.md), [slow-encoder-cuts-in-without-keyframe](slow-encoder-cuts-in-without-keyframe.md),
  [spares-from-other-encoder](spares-from-other-encoder.md)
- **One encoder was taken for two.**
  [cut-picture-hides-shared-encoder](cut-picture-hides-shared-encoder.md), [fresh-standby-ahead-skips-unlogged](fresh-standby-ahead-skips-unlogged.md),
  [reconnected-standby-repeats](reconnected-standby-repeats.md), [restart-in-split-heal-loses](restart-in-split-heal-loses.md),
  [restart-while-behind-logs-false-gap](restart-while-behind-logs-false-gap.md), [restart-without-keyframes-dark](restart-without-keyframes-dark.md),
  [standby-behind-repeats](standby-behind-repeats.md), [standby-dropout-hides-shared-encoder](standby-dropout-hides-shared-encoder.md),
  [standby-far-ahead](standby-far-ahead.md), [third-takeover-across-lag-dark](third-takeover-across-lag-dark.md),
  [twin-tables-unseat-leader](twin-tables-unseat-leader.md)
- **The lag between the inputs was lost or counted twice.**
  [fallback-stays-late](fallback-stays-late.md), [fresh-standby-ahead-plays-burst](fresh-standby-ahead-plays-burst.md),
  [healed-leader-costs-lag-twice](healed-leader-costs-lag-twice.md), [lagging-standby-repeats-restart](lagging-standby-repeats-restart.md),
  [lead-returns-in-a-burst](lead-returns-in-a-burst.md), [leaders-fast-leg-costs-frames](leaders-fast-leg-costs-frames.md),
  [offset-shed-twice](offset-shed-twice.md), [restart-in-split-loses-offset](restart-in-split-loses-offset.md),
  [restarted-lagging-standby-repeats](restarted-lagging-standby-repeats.md), [stale-difference-of-inputs](stale-difference-of-inputs.md),
  [stamp-step-moves-playout](stamp-step-moves-playout.md), [two-muxers-lead-back-skips](two-muxers-lead-back-skips.md)
- **The wrong source led, or none.**
  [cut-off-standby-without-input](cut-off-standby-without-input.md), [deaf-leader](deaf-leader.md),
  [deaf-leader-two-encoders](deaf-leader-two-encoders.md), [hiccups-keep-source-from-leading](hiccups-keep-source-from-leading.md),
  [lumpy-feed-no-takeover](lumpy-feed-no-takeover.md), [thin-source-line](thin-source-line.md),
  [woken-leader-costs-seconds](woken-leader-costs-seconds.md)
- **Packets from the other source were misplaced.**
  [late-loan-disorder](late-loan-disorder.md), [loans-make-pictures-early](loans-make-pictures-early.md),
  [raw-loan-adds-packets](raw-loan-adds-packets.md)
- **The gap at a takeover or restart was miscounted.**
  [blind-source-cannot-count](blind-source-cannot-count.md), [empty-standby-hides-gap](empty-standby-hides-gap.md),
  [hiccups-false-gap](hiccups-false-gap.md), [lead-back-after-cut-skips-unlogged](lead-back-after-cut-skips-unlogged.md),
  [pipe-restart-gap-log-wrong](pipe-restart-gap-log-wrong.md), [restart-after-takeover-false-gap](restart-after-takeover-false-gap.md),
  [restart-as-wait-ends-logs-false-gap](restart-as-wait-ends-logs-false-gap.md), [restart-gap-log-wrong](restart-gap-log-wrong.md), [restart-loses-end-of-late-match](restart-loses-end-of-late-match.md),
  [restart-logs-false-gaps](restart-logs-false-gaps.md), [sound-quick-heal-false-gap](sound-quick-heal-false-gap.md),
  [two-frame-rates-false-gap](two-frame-rates-false-gap.md), [waiting-leaders-dropout-unlogged](waiting-leaders-dropout-unlogged.md)
- **Frames were dropped or mistimed between epochs.**
  [held-edge-drops-earlier-epoch](held-edge-drops-earlier-epoch.md), [latency-change-spoils-takeover](latency-change-spoils-takeover.md),
  [restart-skips-middle-epoch](restart-skips-middle-epoch.md), [restarted-clip-dark-unlogged](restarted-clip-dark-unlogged.md),
  [shorter-latency-skips-unheld-frames](shorter-latency-skips-unheld-frames.md), [split-end-hurries-a-picture](split-end-hurries-a-picture.md),
  [standby-slate-second-time-dark](standby-slate-second-time-dark.md)
- **RTP or HLS counts parted or stepped back.**
  [discontinuity-count-falls](discontinuity-count-falls.md), [full-disk-restart-rtp-steps-back](full-disk-restart-rtp-steps-back.md),
  [hls-names-return](hls-names-return.md), [lagging-takeover-rtp-jumps](lagging-takeover-rtp-jumps.md),
  [new-leader-counts-just-below](new-leader-counts-just-below.md), [numbers-lost-between-sources](numbers-lost-between-sources.md),
  [rtp-shift-outlives-correction](rtp-shift-outlives-correction.md), [source-replaced](source-replaced.md),
  [source-too-far-to-lend-counts-as-in-touch](source-too-far-to-lend-counts-as-in-touch.md), [split-count-lands-on-the-other](split-count-lands-on-the-other.md),
  [split-hls](split-hls.md), [split-rtp](split-rtp.md),
  [takeover-counts-below-played](takeover-counts-below-played.md), [twins-count-on-apart](twins-count-on-apart.md),
  [two-muxers-break-hls](two-muxers-break-hls.md), [two-muxers-in-step-hls-loses-pictures](two-muxers-in-step-hls-loses-pictures.md)

## Clocks

- **A queue and a longer route look alike.**
  [back-on-a-longer-route](back-on-a-longer-route.md), [longer-uneven-route-goes-dark](longer-uneven-route-goes-dark.md),
  [old-queue-hides-new-route](old-queue-hides-new-route.md), [one-path-takes-a-queue-for-a-route](one-path-takes-a-queue-for-a-route.md),
  [reboot-after-download-stays-dark](reboot-after-download-stays-dark.md), [reboot-after-new-route-stays-dark](reboot-after-new-route-stays-dark.md),
  [restart-after-new-route-dark](restart-after-new-route-dark.md), [resting-queue-passes-for-gone-route](resting-queue-passes-for-gone-route.md),
  [route-and-queue-lock-wrong](route-and-queue-lock-wrong.md), [saved-clock-refused-on-new-route](saved-clock-refused-on-new-route.md),
  [source-reboots-behind-upload](source-reboots-behind-upload.md), [source-reboots-on-longer-route](source-reboots-on-longer-route.md),
  [steady-queues-pass-for-a-route](steady-queues-pass-for-a-route.md)
- **An uneven or jittery path misled the estimate.**
  [edges-with-rights-lose-their-mesh](edges-with-rights-lose-their-mesh.md),
  [main-line-returns-dark](main-line-returns-dark.md), [one-path-in-heavy-jitter](one-path-in-heavy-jitter.md),
  [poor-links-split-a-clock](poor-links-split-a-clock.md), [restart-on-second-line-steps-wrong](restart-on-second-line-steps-wrong.md),
  [restart-on-uneven-line-locks-wrong](restart-on-uneven-line-locks-wrong.md)
- **An oscillator jumped or stood still, or might have.**
  [encoder-delay-step-costs-frames](encoder-delay-step-costs-frames.md), [everything-restarts](everything-restarts.md),
  [leaders-clock-jumps](leaders-clock-jumps.md), [paused-leader-plays-early](paused-leader-plays-early.md),
  [restart-behind-upload](restart-behind-upload.md), [short-pause-of-source-plays-early](short-pause-of-source-plays-early.md),
  [suspended-host](suspended-host.md)

## Lines and relays

- **Each feed or line kept a budget of its own.**
  [drained-relay-takes-children](drained-relay-takes-children.md), [feeds-flood-thin-line](feeds-flood-thin-line.md),
  [host-downlink-counts-for-each-line](host-downlink-counts-for-each-line.md), [line-downlink-counts-for-each-feed](line-downlink-counts-for-each-feed.md),
  [line-uplink-ignores-priority](line-uplink-ignores-priority.md), [loan-fills-leaders-uplink](loan-fills-leaders-uplink.md),
  [server-lines-do-not-add-up](server-lines-do-not-add-up.md), [thin-sources-starve-wide-line](thin-sources-starve-wide-line.md)
- **A feed's or line's need was misjudged.**
  [black-slate-unseats-relays](black-slate-unseats-relays.md), [idle-feeds-fill-relay](idle-feeds-fill-relay.md),
  [idle-feeds-starve-live](idle-feeds-starve-live.md), [kick-off-after-slate](kick-off-after-slate.md),
  [kick-off-source-uplink](kick-off-source-uplink.md), [lowest-latency-figure](lowest-latency-figure.md),
  [one-edge-raises-source-load](one-edge-raises-source-load.md), [slow-spell-never-ends](slow-spell-never-ends.md)
- **A node did not find or keep a server.**
  [clone-wins-restart](clone-wins-restart.md), [full-link-table](full-link-table.md),
  [probe-counter-wraps](probe-counter-wraps.md), [relay-without-a-path](relay-without-a-path.md),
  [restart-without-relays-slow](restart-without-relays-slow.md), [stale-nat-entry](stale-nat-entry.md)
- **The kernel did otherwise than assumed.**
  [driver-loses-offload](driver-loses-offload.md), [ipv6-only-site](ipv6-only-site.md),
  [line-source-address](line-source-address.md), [multicast-slow-join](multicast-slow-join.md),
  [offload-never-returns](offload-never-returns.md), [one-group-two-networks](one-group-two-networks.md),
  [one-line-stalls-all](one-line-stalls-all.md), [refused-datagrams](refused-datagrams.md),
  [srt-interface-remade](srt-interface-remade.md)

## Hosts and reloads

- **A hung disk, name server or port held up the rest.**
  [hung-disk-restart-dark](hung-disk-restart-dark.md), [hung-reload-blocks-reloads](hung-reload-blocks-reloads.md),
  [input-reload-waits-for-dns](input-reload-waits-for-dns.md), [own-name-needs-dns](own-name-needs-dns.md),
  [recording-disk-hangs](recording-disk-hangs.md), [state-disk-hangs](state-disk-hangs.md),
  [state-disk-hangs-start](state-disk-hangs-start.md), [state-disk-hangs-stop](state-disk-hangs-stop.md),
  [stop-waits-for-dns](stop-waits-for-dns.md), [stop-waits-for-other-ports](stop-waits-for-other-ports.md)
- **Threads, descriptors, connections or the log ran short.**
  [flood-fills-the-log](flood-fills-the-log.md), [idle-connections](idle-connections.md),
  [priority-inversion](priority-inversion.md), [reload-short-of-descriptors](reload-short-of-descriptors.md),
  [thread-limit](thread-limit.md)
- **A file or folder was opened only once.**
  [recording-moved-away](recording-moved-away.md), [state-folder-removed](state-folder-removed.md),
  [state-folder-still-locked](state-folder-still-locked.md)
- **A reload did not hand over from the old input or output.**
  [offset-reload-repeats](offset-reload-repeats.md), [reload-forgets-address](reload-forgets-address.md),
  [reload-gives-count-to-newcomer](reload-gives-count-to-newcomer.md), [reload-takes-neighbours-place](reload-takes-neighbours-place.md),
  [rist-output-reload-loses-tail](rist-output-reload-loses-tail.md), [rtp-size-renumbers](rtp-size-renumbers.md),
  [srt-listener-reload](srt-listener-reload.md), [srt-listener-reload-dark](srt-listener-reload-dark.md),
  [srt-named-listener-reload](srt-named-listener-reload.md), [srt-output-reload-loses-tail](srt-output-reload-loses-tail.md)

## Outputs, SRT and RIST

- **RTP numbers or stamps went astray at an output.**
  [fill-freezes-stamps](fill-freezes-stamps.md), [fill-renumbers-rtp](fill-renumbers-rtp.md),
  [restart-forgets-receiver](restart-forgets-receiver.md), [rtp-stamp-freezes](rtp-stamp-freezes.md)
- **A write was late or cut short.**
  [many-outputs-late](many-outputs-late.md), [paced-frame-late-unlogged](paced-frame-late-unlogged.md),
  [paced-twin-stop-spoils-merge](paced-twin-stop-spoils-merge.md), [recording-killed-in-write](recording-killed-in-write.md),
  [stop-cuts-frame-in-pipe](stop-cuts-frame-in-pipe.md), [tournament-late-keyframe](tournament-late-keyframe.md)
- **A name's addresses were tried wrongly.**
  [caller-forgets-address](caller-forgets-address.md), [caller-tries-dead-address](caller-tries-dead-address.md),
  [decoder-name-moves](decoder-name-moves.md)
- **An SRT peer kept a dead connection.**
  [srt-calling-source-restart-dark](srt-calling-source-restart-dark.md), [srt-decoder-dark-after-edge-kill](srt-decoder-dark-after-edge-kill.md),
  [srt-fixed-port-caller-restart-dark](srt-fixed-port-caller-restart-dark.md), [srt-shared-port-restart-dark](srt-shared-port-restart-dark.md),
  [srt-source-restart-dark](srt-source-restart-dark.md)
- **libsrt or librist did otherwise than assumed.**
  [early-srt-call-deafens-listener](early-srt-call-deafens-listener.md), [gstreamer-rist-sender](gstreamer-rist-sender.md),
  [rist-memory](rist-memory.md), [rist-second-address](rist-second-address.md),
  [rist-secret](rist-secret.md), [rist-simple-port-taken](rist-simple-port-taken.md),
  [srt-close-loses-tail](srt-close-loses-tail.md), [srt-long-latency](srt-long-latency.md)
- **A backlog passed for live input.**
  [rist-backlog-plays-late](rist-backlog-plays-late.md), [rist-stall-plays-late](rist-stall-plays-late.md)

## Viewers

- **An edge that was cut off or had gaps answered wrongly.**
  [cut-ends-lone-edges-players](cut-ends-lone-edges-players.md), [cut-off-edge-playlist](cut-off-edge-playlist.md),
  [cut-off-twin-ends-match-early](cut-off-twin-ends-match-early.md), [cut-off-twin-ends-next-match](cut-off-twin-ends-next-match.md),
  [cut-off-twin-holds-requests](cut-off-twin-holds-requests.md), [proxy-stream-from-cut-off-twin](proxy-stream-from-cut-off-twin.md),
  [restarted-edge-never-serves](restarted-edge-never-serves.md), [twin-gap-skips-segment](twin-gap-skips-segment.md),
  [twin-restart-skips-segments](twin-restart-skips-segments.md), [woken-twin-refuses-reload](woken-twin-refuses-reload.md)
- **The proxy waited for a dead edge.**
  [proxy-falls-back-to-dead-twin](proxy-falls-back-to-dead-twin.md), [proxy-stream-times-out](proxy-stream-times-out.md),
  [proxy-waits-for-dead-twin](proxy-waits-for-dead-twin.md)
- **A break or an odd group of pictures was mishandled.**
  [hls-first-group](hls-first-group.md), [stamp-jump-costs-segment](stamp-jump-costs-segment.md),
  [stream-after-change-of-sender](stream-after-change-of-sender.md), [stream-after-long-gap](stream-after-long-gap.md),
  [thin-line-viewer-memory](thin-line-viewer-memory.md), [viewer-after-seam](viewer-after-seam.md)
- **A feed's state was lost as it opened or closed.**
  [last-feed-not-default](last-feed-not-default.md), [next-match-takes-viewers-end](next-match-takes-viewers-end.md),
  [short-url-after-restart](short-url-after-restart.md)
- **The browser or its player did otherwise than assumed.**
  [watch-long-groups](watch-long-groups.md), [watch-open-groups](watch-open-groups.md),
  [watch-sound-stops-pictures](watch-sound-stops-pictures.md), [watch-steps-back-in-pause](watch-steps-back-in-pause.md)

## Found in 4bfc606f or its mends, by the area of their scripts

- **Account.**
  [far-srt-path-bills-false-misses](far-srt-path-bills-false-misses.md), [restart-drops-undelivered-entries](restart-drops-undelivered-entries.md),
  [wall-and-report-differ-in-share](wall-and-report-differ-in-share.md)
- **Alerts.**
  [freeze-after-cut-blamed-on-source](freeze-after-cut-blamed-on-source.md)
- **API.**
  [api-apply-undoes-other-tokens](api-apply-undoes-other-tokens.md), [clients-get-standard-http](clients-get-standard-http.md),
  [restarted-api-undoes-applied-plan](restarted-api-undoes-applied-plan.md)
- **Billing.**
  [abandoned-call-undoes-later-change](abandoned-call-undoes-later-change.md), [cut-off-source-tells-site-it-is-down](cut-off-source-tells-site-it-is-down.md),
  [extend-gives-away-next-match](extend-gives-away-next-match.md), [far-switch-erases-switches](far-switch-erases-switches.md),
  [frozen-source-delays-every-control](frozen-source-delays-every-control.md), [killed-apply-undoes-withdrawal](killed-apply-undoes-withdrawal.md),
  [latency-done-but-not-obeyed](latency-done-but-not-obeyed.md), [moved-host-bills-its-old-site](moved-host-bills-its-old-site.md),
  [one-call-each-gets-429](one-call-each-gets-429.md), [open-match-is-not-on-record](open-match-is-not-on-record.md),
  [operator-cannot-grant-to-region](operator-cannot-grant-to-region.md), [playing-channel-is-unhealthy](playing-channel-is-unhealthy.md),
  [reads-stay-with-cut-off-server](reads-stay-with-cut-off-server.md), [repeated-names-fill-the-apis-memory](repeated-names-fill-the-apis-memory.md),
  [report-during-restart-says-edited](report-during-restart-says-edited.md), [revoked-api-still-drains](revoked-api-still-drains.md),
  [slate-billed-as-missed-match](slate-billed-as-missed-match.md), [slate-silences-no-input-alert](slate-silences-no-input-alert.md),
  [srt-match-end-billed-as-down](srt-match-end-billed-as-down.md), [status-drops-dead-feed](status-drops-dead-feed.md),
  [taker-billed-for-gap-before-its-right](taker-billed-for-gap-before-its-right.md),
  [taker-bills-waiting-feed-as-played](taker-bills-waiting-feed-as-played.md), [taker-stops-before-other-sites](taker-stops-before-other-sites.md),
  [tidied-plan-reopens-played-match](tidied-plan-reopens-played-match.md), [tidied-plan-revives-on-air](tidied-plan-revives-on-air.md),
  [two-apis-take-each-others-answers](two-apis-take-each-others-answers.md), [waiting-feed-keeps-dark-edge-healthy](waiting-feed-keeps-dark-edge-healthy.md)
- **Clocks.**
  [fast-oscillator-plays-early](fast-oscillator-plays-early.md), [rebooted-edge-plays-by-a-guess](rebooted-edge-plays-by-a-guess.md),
  [uneven-spare-line-stays-dark](uneven-spare-line-stays-dark.md)
- **Connectors.**
  [adding-pace-darkens-ffmpeg](adding-pace-darkens-ffmpeg.md), [channel-twins-differ-in-fec](channel-twins-differ-in-fec.md),
  [data-track-blinds-content-checks](data-track-blinds-content-checks.md), [dropout-sends-filled-twin-back](dropout-sends-filled-twin-back.md),
  [fec-new-count-overtakes-delay](fec-new-count-overtakes-delay.md), [late-filled-output-renumbers](late-filled-output-renumbers.md),
  [late-output-hides-missed-frames](late-output-hides-missed-frames.md), [new-edge-feeds-taker-without-right](new-edge-feeds-taker-without-right.md),
  [raised-latency-repeats-rtp-number](raised-latency-repeats-rtp-number.md), [returning-edge-feeds-withdrawn-taker](returning-edge-feeds-withdrawn-taker.md),
  [stall-at-cut-holes-recording](stall-at-cut-holes-recording.md), [two-late-outputs-bill-false-gaps](two-late-outputs-bill-false-gaps.md),
  [upgrade-adds-fec-delay-again](upgrade-adds-fec-delay-again.md), [upgrade-forgets-fec-repairs](upgrade-forgets-fec-repairs.md)
- **Decisions.**
  [apply-puts-host-back-in-site](apply-puts-host-back-in-site.md), [commands-keep-restarted-edge-dark](commands-keep-restarted-edge-dark.md),
  [commands-slow-down-until-they-fail](commands-slow-down-until-they-fail.md), [damaged-file-stops-new-set](damaged-file-stops-new-set.md),
  [dead-edge-stops-only-server](dead-edge-stops-only-server.md), [edge-keeps-lost-generation](edge-keeps-lost-generation.md),
  [endless-match-leaves-feed-after-end](endless-match-leaves-feed-after-end.md), [grown-set-confirms-on-old-disk](grown-set-confirms-on-old-disk.md),
  [idle-venue-stops-first-command](idle-venue-stops-first-command.md), [keeper-that-gives-way-aborts](keeper-that-gives-way-aborts.md),
  [killed-command-overrides-later-one](killed-command-overrides-later-one.md), [killed-grant-outlives-withdrawal](killed-grant-outlives-withdrawal.md),
  [long-log-has-no-copy](long-log-has-no-copy.md), [lost-rights-open-every-feed](lost-rights-open-every-feed.md),
  [moved-relay-never-counts-again](moved-relay-never-counts-again.md), [one-operators-commands-swap-answers](one-operators-commands-swap-answers.md),
  [only-host-changes-site-unforced](only-host-changes-site-unforced.md), [only-server-adds-no-site-at-night](only-server-adds-no-site-at-night.md),
  [open-vote-blocks-catching-up](open-vote-blocks-catching-up.md), [operators-apply-blocks-reloaded-site](operators-apply-blocks-reloaded-site.md),
  [past-match-blocks-withdrawal](past-match-blocks-withdrawal.md), [reload-undoes-operators-match](reload-undoes-operators-match.md),
  [reloaded-plan-undoes-operators-apply](reloaded-plan-undoes-operators-apply.md), [renewal-drops-simultaneous-done](renewal-drops-simultaneous-done.md),
  [replaced-only-source-loses-log](replaced-only-source-loses-log.md), [restored-desk-keeps-operator](restored-desk-keeps-operator.md),
  [revoked-keeper-keeps-its-seat](revoked-keeper-keeps-its-seat.md), [revoked-relay-stops-first-command](revoked-relay-stops-first-command.md),
  [rotated-relay-is-not-awaited](rotated-relay-is-not-awaited.md), [rotated-relays-undo-done](rotated-relays-undo-done.md),
  [slow-vote-makes-switch-late](slow-vote-makes-switch-late.md), [spare-key-revokes-no-operator](spare-key-revokes-no-operator.md),
  [spare-relay-stops-all-commands](spare-relay-stops-all-commands.md), [stale-relay-darkens-channels](stale-relay-darkens-channels.md),
  [two-replaced-relays-stop-all-commands](two-replaced-relays-stop-all-commands.md), [unconfirmed-plan-revokes-nobody](unconfirmed-plan-revokes-nobody.md),
  [undo-after-renewal-does-nothing](undo-after-renewal-does-nothing.md), [undo-leaves-thiefs-switch](undo-leaves-thiefs-switch.md),
  [undo-takes-owners-later-grant](undo-takes-owners-later-grant.md), [unknown-rights-file-undoes-withdrawal](unknown-rights-file-undoes-withdrawal.md),
  [upgrade-with-spare-stops-all-commands](upgrade-with-spare-stops-all-commands.md), [upgraded-only-source-loses-log](upgraded-only-source-loses-log.md),
  [withdrawing-one-feed-cuts-others-end](withdrawing-one-feed-cuts-others-end.md)
- **Inputs.**
  [other-feeds-port-closes-dropped-leg](other-feeds-port-closes-dropped-leg.md), [scrambled-reload-miscounts-gap](scrambled-reload-miscounts-gap.md),
  [slate-covers-whole-multiplex](slate-covers-whole-multiplex.md), [slate-outstays-unflagged-feed](slate-outstays-unflagged-feed.md)
- **Leads.**
  [advised-repeat-extends-twice](advised-repeat-extends-twice.md), [emptied-source-begins-second-log](emptied-source-begins-second-log.md),
  [frame-plays-in-two-pieces](frame-plays-in-two-pieces.md), [full-keeper-keeps-its-seat](full-keeper-keeps-its-seat.md),
  [granted-feed-stays-closed](granted-feed-stays-closed.md), [new-spare-vouches-for-emptied-source](new-spare-vouches-for-emptied-source.md),
  [only-server-answers-from-old-disk](only-server-answers-from-old-disk.md), [passing-fault-refuses-plan-for-good](passing-fault-refuses-plan-for-good.md),
  [slower-sender-replays-opening](slower-sender-replays-opening.md), [spares-name-lets-emptied-source-fork](spares-name-lets-emptied-source-fork.md),
  [starved-srt-receiver-billed-as-played](starved-srt-receiver-billed-as-played.md), [two-groups-each-seat-keepers](two-groups-each-seat-keepers.md),
  [unread-log-is-overwritten](unread-log-is-overwritten.md), [unread-plan-is-never-read-again](unread-plan-is-never-read-again.md)
- **Matchday.**
  [added-twin-airs-other-match](added-twin-airs-other-match.md), [channel-viewers-get-no-end](channel-viewers-get-no-end.md),
  [channel-viewers-not-counted](channel-viewers-not-counted.md), [corrected-date-darkens-channel](corrected-date-darkens-channel.md),
  [cut-off-channel-answers-as-live](cut-off-channel-answers-as-live.md), [cut-off-region-shows-blackout](cut-off-region-shows-blackout.md),
  [grant-by-wrong-date-darkens-channel](grant-by-wrong-date-darkens-channel.md),
  [joining-switch-costs-viewers-a-segment](joining-switch-costs-viewers-a-segment.md), [joining-twins-darkens-ffmpeg](joining-twins-darkens-ffmpeg.md),
  [late-encoder-parts-twins](late-encoder-parts-twins.md), [late-extension-cuts-mid-group](late-extension-cuts-mid-group.md),
  [later-right-darkens-channel](later-right-darkens-channel.md), [long-group-cuts-without-keyframe](long-group-cuts-without-keyframe.md),
  [moved-output-shares-its-numbers](moved-output-shares-its-numbers.md), [moved-output-steps-back](moved-output-steps-back.md),
  [old-feed-returns-in-blackout](old-feed-returns-in-blackout.md), [other-match-ends-blackout](other-match-ends-blackout.md),
  [other-matchs-end-breaks-channel](other-matchs-end-breaks-channel.md), [prompt-switch-ends-channels-players](prompt-switch-ends-channels-players.md),
  [raised-latency-ends-channels-playlist-early](raised-latency-ends-channels-playlist-early.md),
  [reloaded-grant-darkens-channel](reloaded-grant-darkens-channel.md), [reloaded-plan-reopens-played-match](reloaded-plan-reopens-played-match.md),
  [restarted-twin-moves-sound-twin](restarted-twin-moves-sound-twin.md), [returning-twin-guesses-at-long-latency](returning-twin-guesses-at-long-latency.md),
  [right-until-kick-off-alarms-twins](right-until-kick-off-alarms-twins.md), [scrambled-match-darkens-channel](scrambled-match-darkens-channel.md),
  [short-dropout-at-switch-darkens-channel](short-dropout-at-switch-darkens-channel.md), [shorter-latency-cuts-matchs-end](shorter-latency-cuts-matchs-end.md),
  [studio-break-darkens-next-match](studio-break-darkens-next-match.md), [switch-from-dead-feed-alarms-twins](switch-from-dead-feed-alarms-twins.md),
  [switch-outlasts-next-kick-off](switch-outlasts-next-kick-off.md), [switch-refuses-region](switch-refuses-region.md),
  [twins-part-in-silence](twins-part-in-silence.md)
- **Network.**
  [dip-under-slate-costs-next-feed](dip-under-slate-costs-next-feed.md), [drained-relay-keeps-sources-seat](drained-relay-keeps-sources-seat.md),
  [encoder-hiccup-shuts-out-next-feed](encoder-hiccup-shuts-out-next-feed.md), [lowered-encoder-shuts-out-next-feed](lowered-encoder-shuts-out-next-feed.md),
  [sag-of-sources-line-costs-frames](sag-of-sources-line-costs-frames.md), [short-dip-of-sources-line-costs-frames](short-dip-of-sources-line-costs-frames.md),
  [starved-relay-keeps-sources-seat](starved-relay-keeps-sources-seat.md), [unreachable-relay-keeps-sources-seat](unreachable-relay-keeps-sources-seat.md)
- **Plans.**
  [applied-channel-keeps-old-feed](applied-channel-keeps-old-feed.md), [applied-channel-stays-dark](applied-channel-stays-dark.md),
  [applied-public-key-revokes-nothing](applied-public-key-revokes-nothing.md), [emptied-source-airs-other-feed](emptied-source-airs-other-feed.md),
  [hung-disk-and-plan-end-edge](hung-disk-and-plan-end-edge.md), [local-edit-hides-restart](local-edit-hides-restart.md),
  [lost-disk-makes-local-file-fatal](lost-disk-makes-local-file-fatal.md), [missing-key-file-stops-renewals](missing-key-file-stops-renewals.md),
  [restored-desk-advises-revoked-key](restored-desk-advises-revoked-key.md), [returning-source-airs-other-feed](returning-source-airs-other-feed.md),
  [slow-date-skips-restart](slow-date-skips-restart.md), [thumbnails-outlast-their-ban](thumbnails-outlast-their-ban.md)
- **Record.**
  [ended-right-keeps-channel](ended-right-keeps-channel.md), [grant-darkens-channel](grant-darkens-channel.md),
  [late-repair-breaks-channels-cut](late-repair-breaks-channels-cut.md), [match-end-parts-twins-hls](match-end-parts-twins-hls.md),
  [new-source-between-matches-parts-twins](new-source-between-matches-parts-twins.md),
  [new-source-spoils-every-later-cut](new-source-spoils-every-later-cut.md), [one-way-cut-breaks-blackout](one-way-cut-breaks-blackout.md),
  [restart-between-matches-bills-studio](restart-between-matches-bills-studio.md), [slate-loses-its-keyframe](slate-loses-its-keyframe.md),
  [slate-on-parts-sources](slate-on-parts-sources.md), [sources-dates-make-channels-rtp-leap](sources-dates-make-channels-rtp-leap.md),
  [standbys-date-darkens-channel-at-cut](standbys-date-darkens-channel-at-cut.md), [switch-to-same-feed-skips-viewers](switch-to-same-feed-skips-viewers.md),
  [takeover-parts-twins-channel-stamps](takeover-parts-twins-channel-stamps.md), [unbought-match-in-report](unbought-match-in-report.md),
  [upgrade-shows-site-dark](upgrade-shows-site-dark.md), [withdrawn-match-airs-old-feed](withdrawn-match-airs-old-feed.md)
- **Sound.**
  [failover-without-video-goes-silent](failover-without-video-goes-silent.md), [failover-without-video-repeats-sound](failover-without-video-repeats-sound.md),
  [power-cut-erases-recorded-sound](power-cut-erases-recorded-sound.md), [second-leg-costs-sound-when-video-stops](second-leg-costs-sound-when-video-stops.md)
- **Sources.**
  [dead-standby-bars-slow-leg](dead-standby-bars-slow-leg.md), [early-takeover-by-other-encoder-dark](early-takeover-by-other-encoder-dark.md),
  [encoders-hiccup-costs-viewers-a-second](encoders-hiccup-costs-viewers-a-second.md), [fallback-opens-slate-gate](fallback-opens-slate-gate.md),
  [fresh-standby-hides-input-loss](fresh-standby-hides-input-loss.md), [healed-slate-unseats-the-match](healed-slate-unseats-the-match.md),
  [missed-slate-off-keeps-edge-dark](missed-slate-off-keeps-edge-dark.md), [new-standby-unseats-old-slate](new-standby-unseats-old-slate.md),
  [pause-puts-backup-before-srt-leg](pause-puts-backup-before-srt-leg.md), [raw-legs-holes-stay-unfilled](raw-legs-holes-stay-unfilled.md),
  [reload-at-a-loss-crashes-source](reload-at-a-loss-crashes-source.md), [reload-drops-held-legs-backlog](reload-drops-held-legs-backlog.md),
  [reload-of-held-leg-skips-unlogged](reload-of-held-leg-skips-unlogged.md), [reload-on-same-port-flashes-slate](reload-on-same-port-flashes-slate.md),
  [restart-shows-match-under-slate](restart-shows-match-under-slate.md), [restart-with-few-stamps-dark](restart-with-few-stamps-dark.md),
  [returning-source-airs-match-under-slate](returning-source-airs-match-under-slate.md),
  [returning-standby-breaks-held-slate](returning-standby-breaks-held-slate.md), [shorter-latency-after-takeover-dark](shorter-latency-after-takeover-dark.md),
  [slate-beats-lagging-standby](slate-beats-lagging-standby.md), [slate-ends-at-no-keyframe](slate-ends-at-no-keyframe.md),
  [slate-off-ignores-standbys-match](slate-off-ignores-standbys-match.md), [slate-off-returns-on-slow-leg](slate-off-returns-on-slow-leg.md),
  [slate-off-shows-backup-encoder](slate-off-shows-backup-encoder.md), [slate-off-with-held-leg-goes-dark](slate-off-with-held-leg-goes-dark.md),
  [slow-leg-repeats-after-long-slate](slow-leg-repeats-after-long-slate.md), [spares-displace-slates-keyframe](spares-displace-slates-keyframe.md),
  [stale-slate-on-unseats-the-match](stale-slate-on-unseats-the-match.md), [standby-stands-aside-for-good](standby-stands-aside-for-good.md),
  [standbys-slate-ignores-dead-video](standbys-slate-ignores-dead-video.md), [standbys-slate-starts-epoch-war](standbys-slate-starts-epoch-war.md),
  [takeover-from-slate-at-no-keyframe](takeover-from-slate-at-no-keyframe.md), [takeover-from-slate-logs-false-gap](takeover-from-slate-logs-false-gap.md),
  [takeover-with-one-seat-costs-frames](takeover-with-one-seat-costs-frames.md), [upgrade-drops-held-leg](upgrade-drops-held-leg.md),
  [upgrade-drops-input-that-is-ahead](upgrade-drops-input-that-is-ahead.md)
- **Stress.**
  [large-local-file-is-kept-cut](large-local-file-is-kept-cut.md), [large-plan-is-refused](large-plan-is-refused.md),
  [many-feeds-block-apply](many-feeds-block-apply.md), [refused-apply-revokes-site](refused-apply-revokes-site.md),
  [secret-file-with-mark](secret-file-with-mark.md)
- **Upgrade.**
  [failed-upgrade-holes-report](failed-upgrade-holes-report.md), [old-files-edit-undone-by-apply](old-files-edit-undone-by-apply.md),
  [old-grant-goes-dark-after-plan](old-grant-goes-dark-after-plan.md), [old-operator-copy-never-matches](old-operator-copy-never-matches.md),
  [old-rights-file-opens-no-feed](old-rights-file-opens-no-feed.md), [reload-during-upgrade-leaps-rtp](reload-during-upgrade-leaps-rtp.md),
  [successors-death-vanishes-from-report](successors-death-vanishes-from-report.md), [supervisor-ends-successor](supervisor-ends-successor.md),
  [switch-during-upgrade-breaks-channel](switch-during-upgrade-breaks-channel.md),
  [twins-of-two-releases-air-different-feeds](twins-of-two-releases-air-different-feeds.md),
  [upgrade-after-restart-darkens-rist](upgrade-after-restart-darkens-rist.md), [upgrade-at-a-cut-breaks-channel](upgrade-at-a-cut-breaks-channel.md),
  [upgrade-at-kick-off-darkens-channel](upgrade-at-kick-off-darkens-channel.md), [upgrade-at-kick-off-drops-frames](upgrade-at-kick-off-drops-frames.md),
  [upgrade-cuts-to-other-encoder](upgrade-cuts-to-other-encoder.md), [upgrade-empties-rist-receiver](upgrade-empties-rist-receiver.md),
  [upgrade-empties-simple-rist-receiver](upgrade-empties-simple-rist-receiver.md), [upgrade-ends-pipes-reader](upgrade-ends-pipes-reader.md),
  [upgrade-ends-pipes-writer](upgrade-ends-pipes-writer.md), [upgrade-falls-back-to-slow-leg](upgrade-falls-back-to-slow-leg.md),
  [upgrade-from-last-release-cuts-encoder](upgrade-from-last-release-cuts-encoder.md), [upgrade-holds-standby-back](upgrade-holds-standby-back.md),
  [upgrade-holes-recording](upgrade-holes-recording.md), [upgrade-in-dropout-hides-loss](upgrade-in-dropout-hides-loss.md),
  [upgrade-leaps-rtp-numbers](upgrade-leaps-rtp-numbers.md), [upgrade-loses-last-matchs-record](upgrade-loses-last-matchs-record.md),
  [upgrade-mixes-filler-into-feed](upgrade-mixes-filler-into-feed.md), [upgrade-of-far-source-loses-frames](upgrade-of-far-source-loses-frames.md),
  [upgrade-of-only-server-loses-frames](upgrade-of-only-server-loses-frames.md), [upgrade-shuffles-paced-output](upgrade-shuffles-paced-output.md),
  [upgrade-swallows-sighup](upgrade-swallows-sighup.md), [upgrade-to-last-release-costs-frames](upgrade-to-last-release-costs-frames.md),
  [upgrade-trusts-hung-successor](upgrade-trusts-hung-successor.md), [upgrade-under-timed-right-parts-twins](upgrade-under-timed-right-parts-twins.md),
  [upgrade-with-slow-output-stops-edge](upgrade-with-slow-output-stops-edge.md), [upgraded-source-hides-dropout](upgraded-source-hides-dropout.md)
- **Viewers.**
  [edges-date-judges-viewers-tokens](edges-date-judges-viewers-tokens.md), [no-playlist-at-kick-off](no-playlist-at-kick-off.md),
  [restart-onto-slate-steps-hls-back](restart-onto-slate-steps-hls-back.md), [slate-takes-over-programme](slate-takes-over-programme.md),
  [sound-after-slate-holes-hls](sound-after-slate-holes-hls.md), [sources-return-ends-hls-players](sources-return-ends-hls-players.md)
- **With no script.**
  [bandwidth-reservation-is-logged](bandwidth-reservation-is-logged.md), [channels-target-falls](channels-target-falls.md),
  [date-step-shows-in-channel-stamps](date-step-shows-in-channel-stamps.md), [failed-day-repeats-entries](failed-day-repeats-entries.md),
  [feed-counted-as-other-traffic](feed-counted-as-other-traffic.md), [field-check-passes-unfinished-run](field-check-passes-unfinished-run.md),
  [first-rights-stop-relays](first-rights-stop-relays.md), [freeze-in-pause-bills-missed-frames](freeze-in-pause-bills-missed-frames.md),
  [late-frame-blamed-on-host](late-frame-blamed-on-host.md), [lossy-path-is-kept](lossy-path-is-kept.md),
  [offload-through-a-late-shaper](offload-through-a-late-shaper.md), [random-keepers-lose-done](random-keepers-lose-done.md),
  [reloads-among-far-legs-repeat](reloads-among-far-legs-repeat.md), [revoked-edge-is-sent-bytes](revoked-edge-is-sent-bytes.md),
  [rights-last-frame-lost](rights-last-frame-lost.md), [site-page-hides-faults](site-page-hides-faults.md),
  [stalled-source-asks-nobody](stalled-source-asks-nobody.md), [systemd-kills-upgraded-node](systemd-kills-upgraded-node.md),
  [thumbnails-need-no-right](thumbnails-need-no-right.md), [twin-down-at-cut-differs](twin-down-at-cut-differs.md),
  [twins-test-fails-in-stalls](twins-test-fails-in-stalls.md), [two-viewers-tests-race](two-viewers-tests-race.md),
  [unwatched-twin-hides-dead-decoder](unwatched-twin-hides-dead-decoder.md), [wall-orders-stray](wall-orders-stray.md)

## Found later, by name

- [ahead-output-freezes-the-bill](ahead-output-freezes-the-bill.md)
- [api-takes-edit-of-old-plan](api-takes-edit-of-old-plan.md)
- [channel-changes-feed](channel-changes-feed.md)
- [channels-viewers-billed-as-missed](channels-viewers-billed-as-missed.md)
- [decisions-admitted-faults](decisions-admitted-faults.md)
- [dropped-picture-costs-whole-frame](dropped-picture-costs-whole-frame.md)
- [fast-date-drops-undelivered-entries](fast-date-drops-undelivered-entries.md)
- [grant-in-outage-hides-outage](grant-in-outage-hides-outage.md)
- [kept-rest-plays-as-a-frame](kept-rest-plays-as-a-frame.md)
- [lagging-match-after-a-slate](lagging-match-after-a-slate.md)
- [late-entry-makes-pruned-record-edited](late-entry-makes-pruned-record-edited.md)
- [later-plan-rewrites-match-report](later-plan-rewrites-match-report.md)
- [leg-connects-in-a-repeat](leg-connects-in-a-repeat.md)
- [loan-never-ends](loan-never-ends.md)
- [local-offset-loses-match-end](local-offset-loses-match-end.md)
- [loss-ends-in-another-program](loss-ends-in-another-program.md)
- [new-token-undoes-desks-plan](new-token-undoes-desks-plan.md)
- [only-server-from-last-release-loses-frames](only-server-from-last-release-loses-frames.md)
- [overload-spoils-every-feed](overload-spoils-every-feed.md)
- [pictures-without-a-right](pictures-without-a-right.md)
- [races-in-real-time-tests](races-in-real-time-tests.md)
- [renewal-readmits-revoked-secret](renewal-readmits-revoked-secret.md)
- [renewal-while-cut-off](renewal-while-cut-off.md)
- [restart-bills-feed-that-left-channel](restart-bills-feed-that-left-channel.md)
- [restart-in-a-multiplex](restart-in-a-multiplex.md)
- [right-changed-in-outage-bills-site](right-changed-in-outage-bills-site.md)
- [short-uplinks-start-epoch-war](short-uplinks-start-epoch-war.md)
- [slow-date-hides-match-from-report](slow-date-hides-match-from-report.md)
- [slow-leg-loses-sound-at-a-switch](slow-leg-loses-sound-at-a-switch.md)
- [slow-pictures-billed-as-missed](slow-pictures-billed-as-missed.md)
- [slower-date-darkens-channel-at-cut](slower-date-darkens-channel-at-cut.md)
- [sound-lost-at-a-start](sound-lost-at-a-start.md)
- [still-moves-a-leg-a-round](still-moves-a-leg-a-round.md)
- [still-passes-for-restamped](still-passes-for-restamped.md)
- [takeover-with-one-seat-costs-first-feed](takeover-with-one-seat-costs-first-feed.md)
- [two-pictures-joined](two-pictures-joined.md)
- [upgrade-ends-drain](upgrade-ends-drain.md)
- [waiting-feeds-loss-is-billed](waiting-feeds-loss-is-billed.md)
- [allowed-path-leaves-plan-refused](allowed-path-leaves-plan-refused.md)
- [going-back-undoes-later-plans](going-back-undoes-later-plans.md)
- [multiplex-after-a-slate](multiplex-after-a-slate.md)
- [only-server-loses-renewal](only-server-loses-renewal.md)
- [raw-legs-join-two-pictures](raw-legs-join-two-pictures.md)
- [recording-disk-undoes-plan](recording-disk-undoes-plan.md)
- [refused-part-drops-renewal](refused-part-drops-renewal.md)
- [muxrate-mp2-false-damage](muxrate-mp2-false-damage.md)
- [restarted-twin-steps-back](restarted-twin-steps-back.md)
- [busy-host-app](busy-host-app.md)
- [busy-host-audience-viewers-wall](busy-host-audience-viewers-wall.md)
- [busy-host-io-net-kernel](busy-host-io-net-kernel.md)
- [busy-host-real](busy-host-real.md)
- [cut-off-source-bills-by-old-rights](cut-off-source-bills-by-old-rights.md)
- [delayed-restart-in-outage-erases-first-part](delayed-restart-in-outage-erases-first-part.md)
- [dropped-match-is-taken-for-renamed](dropped-match-is-taken-for-renamed.md)
- [extra-time-in-outage-is-not-owed](extra-time-in-outage-is-not-owed.md)
- [failed-upgrade-takes-up-waiting-plan](failed-upgrade-takes-up-waiting-plan.md)
- [granted-feed-with-forbidden-path-stays-dark](granted-feed-with-forbidden-path-stays-dark.md)
- [gstreamer-dropped-pictures-cost-whole-ones](gstreamer-dropped-pictures-cost-whole-ones.md)
- [late-word-of-no-input-billed-as-missed](late-word-of-no-input-billed-as-missed.md)
- [long-frame-beside-gap-is-unrecorded](long-frame-beside-gap-is-unrecorded.md)
- [loss-while-video-rests-unlogged](loss-while-video-rests-unlogged.md)
- [lossy-second-leg-spoils-raw-first](lossy-second-leg-spoils-raw-first.md)
- [missed-plan-cuts-host-off-for-good](missed-plan-cuts-host-off-for-good.md)
- [moved-recordings-undo-plan](moved-recordings-undo-plan.md)
- [mpts-first-program-stops-costs-others](mpts-first-program-stops-costs-others.md)
- [one-edge-across-split-darkens-a-side](one-edge-across-split-darkens-a-side.md)
- [plan-in-outage-excuses-outage](plan-in-outage-excuses-outage.md)
- [raw-leaders-loss-not-mended](raw-leaders-loss-not-mended.md)
- [raw-leg-dropout-costs-rest-of-frame](raw-leg-dropout-costs-rest-of-frame.md)
- [raw-leg-loses-picture-spoils-other](raw-leg-loses-picture-spoils-other.md)
- [refusal-keeps-revoked-operators-output](refusal-keeps-revoked-operators-output.md)
- [renamed-match-is-billed-twice](renamed-match-is-billed-twice.md)
- [revocation-leaves-no-way-back](revocation-leaves-no-way-back.md)
- [seen-slate-opens-gate-to-other-source](seen-slate-opens-gate-to-other-source.md)
- [short-dropouts-billed-as-played](short-dropouts-billed-as-played.md)
- [standby-without-log-keeps-slate-off-air](standby-without-log-keeps-slate-off-air.md)
- [starting-channel-bills-its-wait](starting-channel-bills-its-wait.md)
- [steady-cases-beside-the-compilers](steady-cases-beside-the-compilers.md)
- [upgrade-ignores-new-encoder-delay](upgrade-ignores-new-encoder-delay.md)
- [viewers-billed-for-waiting-feed](viewers-billed-for-waiting-feed.md)
- [forbidden-slate-airs-match](forbidden-slate-airs-match.md)
- [rename-heard-late-is-billed-twice](rename-heard-late-is-billed-twice.md)
- [first-wait-counted-when-right-returns](first-wait-counted-when-right-returns.md)

## Found in 0.5.0 or its mends, by name

- [apply-gives-back-what-was-withdrawn](apply-gives-back-what-was-withdrawn.md)
- [apply-with-idle-feeds-darkens-edge](apply-with-idle-feeds-darkens-edge.md)
- [applys-advice-undoes-commands](applys-advice-undoes-commands.md)
- [backup-across-midnight-is-edited](backup-across-midnight-is-edited.md)
- [backup-cuts-in-after-a-loan](backup-cuts-in-after-a-loan.md)
- [by-name-time-has-wrong-ends](by-name-time-has-wrong-ends.md)
- [compilers-disagree-on-parity](compilers-disagree-on-parity.md)
- [cut-beside-a-loan](cut-beside-a-loan.md)
- [deaf-hub-is-theirs](deaf-hub-is-theirs.md)
- [edge-that-boots-later-steps-rtp-back](edge-that-boots-later-steps-rtp-back.md)
- [emptied-file-passes-for-backup](emptied-file-passes-for-backup.md)
- [empty-datagrams-starve-an-input](empty-datagrams-starve-an-input.md)
- [encoder-pauses-double-sources-traffic](encoder-pauses-double-sources-traffic.md)
- [enrolled-host-of-large-plan-stays-dark](enrolled-host-of-large-plan-stays-dark.md)
- [enrolled-site-signs-with-first-key](enrolled-site-signs-with-first-key.md)
- [expired-api-misses-its-revocation](expired-api-misses-its-revocation.md)
- [fence-outlasts-meeting-overnight](fence-outlasts-meeting-overnight.md)
- [final-statement-changes-later](final-statement-changes-later.md)
- [first-source-and-relay-lost-overnight](first-source-and-relay-lost-overnight.md)
- [first-source-in-maintenance-overnight](first-source-in-maintenance-overnight.md)
- [former-source-as-standby-darkens-feed](former-source-as-standby-darkens-feed.md)
- [former-standby-freezes-roll](former-standby-freezes-roll.md)
- [freeze-after-thaw-costs-a-second](freeze-after-thaw-costs-a-second.md)
- [frozen-edge-passed-the-browser](frozen-edge-passed-the-browser.md)
- [full-disk-deletes-no-old-day](full-disk-deletes-no-old-day.md)
- [grant-in-large-plan-stays-dark](grant-in-large-plan-stays-dark.md)
- [grant-that-has-ended-says-done](grant-that-has-ended-says-done.md)
- [held-up-frames-play-late](held-up-frames-play-late.md)
- [helper-outlives-static-objects](helper-outlives-static-objects.md)
- [hub-lacks-its-takers-right](hub-lacks-its-takers-right.md)
- [keyless-callers-fill-the-tunnel](keyless-callers-fill-the-tunnel.md)
- [large-hub-eats-its-memory](large-hub-eats-its-memory.md)
- [last-right-opens-every-feed](last-right-opens-every-feed.md)
- [later-site-is-billed-for-earlier-outage](later-site-is-billed-for-earlier-outage.md)
- [learned-fec-delay-leaves-standby-cold](learned-fec-delay-leaves-standby-cold.md)
- [legs-come-up-together](legs-come-up-together.md)
- [long-log-ends-emptied-server](long-log-ends-emptied-server.md)
- [long-srt-latency-loses-matchs-last-entry](long-srt-latency-loses-matchs-last-entry.md)
- [long-votes-forgotten-at-restart](long-votes-forgotten-at-restart.md)
- [loop-after-a-leap-ahead](loop-after-a-leap-ahead.md)
- [lost-disks-drop-grant-unseen](lost-disks-drop-grant-unseen.md)
- [many-short-rights-go-unbilled](many-short-rights-go-unbilled.md)
- [margins-after-a-cut-step-rtp-back](margins-after-a-cut-step-rtp-back.md)
- [moved-match-overlaps-unseen](moved-match-overlaps-unseen.md)
- [new-rights-end-every-server](new-rights-end-every-server.md)
- [old-edge-cannot-vote-and-goes-dark](old-edge-cannot-vote-and-goes-dark.md)
- [old-srt-caller-needs-no-passphrase](old-srt-caller-needs-no-passphrase.md)
- [older-settings-shorten-keep-records](older-settings-shorten-keep-records.md)
- [outage-is-billed-as-standby](outage-is-billed-as-standby.md)
- [pause-before-slate-is-not-owed](pause-before-slate-is-not-owed.md)
- [power-cut-bills-cut-off-site-twice](power-cut-bills-cut-off-site-twice.md)
- [power-cut-logs-damage-that-never-was](power-cut-logs-damage-that-never-was.md)
- [power-cut-parts-twins-rtp](power-cut-parts-twins-rtp.md)
- [receiver-before-grant-is-refused](receiver-before-grant-is-refused.md)
- [refused-callers-swell-the-hub](refused-callers-swell-the-hub.md)
- [refused-rights-end-server](refused-rights-end-server.md)
- [relay-death-in-maintenance-darkens-all](relay-death-in-maintenance-darkens-all.md)
- [relays-api-signs-with-another-key](relays-api-signs-with-another-key.md)
- [removed-relay-keeps-its-seat](removed-relay-keeps-its-seat.md)
- [renamed-match-forgets-its-end](renamed-match-forgets-its-end.md)
- [renewed-right-sheds-feeds](renewed-right-sheds-feeds.md)
- [replaced-source-airs-beside-cut-off-leader](replaced-source-airs-beside-cut-off-leader.md)
- [replaced-source-voids-roll](replaced-source-voids-roll.md)
- [restamped-input-airs-twice](restamped-input-airs-twice.md)
- [restart-copies-record-again](restart-copies-record-again.md)
- [restart-empties-simple-rist-receiver](restart-empties-simple-rist-receiver.md)
- [restarted-cold-pair-turns-rtp-back](restarted-cold-pair-turns-rtp-back.md)
- [restarted-standby-never-brings-pictures](restarted-standby-never-brings-pictures.md)
- [retention-beside-backup-is-edited](retention-beside-backup-is-edited.md)
- [returned-standby-takes-over-cold](returned-standby-takes-over-cold.md)
- [returning-site-brings-back-old-roll](returning-site-brings-back-old-roll.md)
- [returning-source-bills-played-frames](returning-source-bills-played-frames.md)
- [revocation-by-root-stops-later-ones](revocation-by-root-stops-later-ones.md)
- [revocation-outruns-its-entry](revocation-outruns-its-entry.md)
- [revoked-holders-know-new-passphrases](revoked-holders-know-new-passphrases.md)
- [right-just-after-match-bills-site-as-down](right-just-after-match-bills-site-as-down.md)
- [right-that-returns-still-hangs-up](right-that-returns-still-hangs-up.md)
- [rist-group-on-dead-interface-is-billed-as-played](rist-group-on-dead-interface-is-billed-as-played.md)
- [rist-input-airs-other-virtual-port](rist-input-airs-other-virtual-port.md)
- [rist-outage-is-billed-as-played](rist-outage-is-billed-as-played.md)
- [rotated-key-frees-other-source](rotated-key-frees-other-source.md)
- [second-encoder-costs-eleven-seconds](second-encoder-costs-eleven-seconds.md)
- [shared-wrong-date-deletes-the-record](shared-wrong-date-deletes-the-record.md)
- [silent-channel-is-reported-as-down](silent-channel-is-reported-as-down.md)
- [slate-for-unknown-feed-says-done](slate-for-unknown-feed-says-done.md)
- [slot-moves-with-a-match](slot-moves-with-a-match.md)
- [slow-command-dates-end-in-the-past](slow-command-dates-end-in-the-past.md)
- [slow-disk-overlaps-leases](slow-disk-overlaps-leases.md)
- [source-lost-at-full-time-darkens-next-match](source-lost-at-full-time-darkens-next-match.md)
- [source-waits-for-voided-roll](source-waits-for-voided-roll.md)
- [sources-duel-over-lost-pictures](sources-duel-over-lost-pictures.md)
- [sources-that-never-met-both-air](sources-that-never-met-both-air.md)
- [stalled-pair-loses-frames](stalled-pair-loses-frames.md)
- [standby-lost-as-sites-join-stalls-again-and-again](standby-lost-as-sites-join-stalls-again-and-again.md)
- [standby-of-last-release-is-not-elected](standby-of-last-release-is-not-elected.md)
- [standby-replaced-overnight-two-leaders](standby-replaced-overnight-two-leaders.md)
- [starved-edge-keeps-one-feed](starved-edge-keeps-one-feed.md)
- [statement-blames-by-a-guess](statement-blames-by-a-guess.md)
- [statement-drops-deleted-match](statement-drops-deleted-match.md)
- [statement-has-match-that-was-not-bought](statement-has-match-that-was-not-bought.md)
- [statement-is-final-by-another-feed](statement-is-final-by-another-feed.md)
- [statement-leaves-out-total-outage](statement-leaves-out-total-outage.md)
- [swapped-receiver-is-billed-as-played](swapped-receiver-is-billed-as-played.md)
- [switch-keeps-third-match-dark](switch-keeps-third-match-dark.md)
- [taken-tcp-port-downs-relay](taken-tcp-port-downs-relay.md)
- [taker-gets-every-language](taker-gets-every-language.md)
- [takers-channel-has-no-first-feed](takers-channel-has-no-first-feed.md)
- [takers-fec-swells-the-hub](takers-fec-swells-the-hub.md)
- [takers-page-ignores-srt-listen](takers-page-ignores-srt-listen.md)
- [thin-rist-receivers-use-up-anothers-repairs](thin-rist-receivers-use-up-anothers-repairs.md)
- [thin-taker-swamps-its-hub](thin-taker-swamps-its-hub.md)
- [token-test-needs-time-to-pass](token-test-needs-time-to-pass.md)
- [two-stalls-shed-most-feeds](two-stalls-shed-most-feeds.md)
- [undoing-a-grant-takes-bought-matches](undoing-a-grant-takes-bought-matches.md)
- [undoing-takes-forced-plan-for-plain](undoing-takes-forced-plan-for-plain.md)
- [unlike-datagrams-merged](unlike-datagrams-merged.md)
- [upgrade-with-long-log-drops-frames](upgrade-with-long-log-drops-frames.md)
- [waiting-delay-darkens-every-site](waiting-delay-darkens-every-site.md)
- [wrong-date-deletes-the-record](wrong-date-deletes-the-record.md)
