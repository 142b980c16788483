# Prometheus alert rules. They need only the sources to be scraped, by a job named "lockstep":
# a source reports on every node. While a feed is off air, only the last four fire for it.
# A critical alert is meant to wake somebody, and one cause raises one. See alertmanager.yml.
#
# A node's own figures have a feed label on every feed but its default one, whose name is in
# lockstep_info. A host of a site has a host_of label; its faults are warnings, and the site's are not.
groups:
  - name: lockstep
    rules:
      # A source that is cut off does not hear of `on-air`, so its word alone must silence nothing.
      - record: feed:lockstep:off_air
        expr: >-
          max by (feed) (
            lockstep_state{state="off_air", feed!=""} == 1
            or (lockstep_info and on (instance) lockstep_state{state="off_air", feed=""} == 1)
            or min by (feed) (lockstep_delivery_between_matches) == 1)
          unless on (feed) (
            lockstep_delivery_hosts_delivering > 0
            and on (instance, feed) lockstep_delivery_on_air == 1
            and on (instance, feed) lockstep_delivery_between_matches == 0)
          or on (feed) min by (feed) (lockstep_delivery_off_air) == 1

      # What happened off air raises nothing in the next match, so the alerts that look back two
      # minutes count from these if the break ended later.
      - record: off_air:lockstep_delivery_unrecorded_seconds
        expr: lockstep_delivery_unrecorded_seconds and on (feed) feed:lockstep:off_air
      # That figure falls at a source's restart, so this is its lowest since the break.
      - record: since_break:lockstep_delivery_unrecorded_seconds:min
        expr: >-
          (lockstep_delivery_unrecorded_seconds and on (feed) feed:lockstep:off_air
           or lockstep_delivery_unrecorded_seconds
             < last_over_time(since_break:lockstep_delivery_unrecorded_seconds:min[2m])
           or last_over_time(since_break:lockstep_delivery_unrecorded_seconds:min[2m]))
          and last_over_time(off_air:lockstep_delivery_unrecorded_seconds[2m])
      - record: off_air:lockstep_delivery_frames_missed_total
        expr: lockstep_delivery_frames_missed_total and on (feed) feed:lockstep:off_air
      - record: off_air:lockstep_site_frames_missed_total
        expr: lockstep_site_frames_missed_total{host_of=""} and on (feed) feed:lockstep:off_air
      - record: off_air:lockstep_input_damaged_frames_total
        expr: >-
          lockstep_input_damaged_frames_total and on (feed) feed:lockstep:off_air
          or lockstep_input_damaged_frames_total{feed=""}
            and on (instance) (lockstep_info and on (feed) feed:lockstep:off_air)
      - record: on_air:lockstep:damaged_frames_2m
        expr: >-
          lockstep_input_damaged_frames_total
            - last_over_time(off_air:lockstep_input_damaged_frames_total[2m]) >= 0
          or increase(lockstep_input_damaged_frames_total[2m])

      # A dead source says nothing, so its feeds are those that it had when it last spoke.
      - record: instance_feed:lockstep:last_known
        expr: >-
          group by (instance, feed) (
            last_over_time(lockstep_state{state="off_air", feed!=""}[1d])
            or (last_over_time(lockstep_info[1d])
                and on (instance) last_over_time(lockstep_state{state="off_air", feed=""}[1d])))

      # The faults of a site that wake somebody. Each has an alert below, unless it has an excuse.
      - record: feed_site:lockstep:silent
        expr: >-
          max by (feed, site) (lockstep_site_up{host_of=""}) == 0
          unless on (feed) feed:lockstep:off_air
      - record: feed_site:lockstep:stalled
        expr: >-
          max by (feed, site) (lockstep_site_stalled{host_of=""}) == 1
          unless on (feed) feed:lockstep:off_air
      - record: feed_site:lockstep:dark
        expr: >-
          max by (feed, site) (lockstep_delivery_hosts_delivering) == 0
          unless on (feed, site) (feed_site:lockstep:silent or feed_site:lockstep:stalled)
          unless on (feed) max by (feed) (lockstep_delivery_on_air) == 0
          unless on (feed) feed:lockstep:off_air
      - record: feed_site:lockstep:missed_frames
        expr: >-
          max by (feed, site) (
            (lockstep_site_frames_missed_total
               - last_over_time(off_air:lockstep_site_frames_missed_total[2m]) >= 0
             or increase(lockstep_site_frames_missed_total{host_of=""}[2m]))
            / (increase(lockstep_site_frames_missed_total[2m])
               + increase(lockstep_site_frames_output_total[2m]))
            or (lockstep_delivery_frames_missed_total
                  - last_over_time(off_air:lockstep_delivery_frames_missed_total[2m]) >= 0
                or increase(lockstep_delivery_frames_missed_total[2m]))
            / (increase(lockstep_delivery_frames_missed_total[2m])
               + increase(lockstep_delivery_frames_played_total[2m]))) > 0.001
          unless on (feed) feed:lockstep:off_air
      # An edge that is down misses no frame in anybody's record, and one that keeps coming back is
      # never silent for long. The figure falls again if a site that was unheard shows that it played.
      - record: feed_site:lockstep:was_down
        expr: >-
          min by (feed, site) (
            lockstep_delivery_unrecorded_seconds
            - (since_break:lockstep_delivery_unrecorded_seconds:min
               or min_over_time(lockstep_delivery_unrecorded_seconds[2m]))) > 120 * 0.001
          unless on (feed) feed:lockstep:off_air

      # A source that is cut off blames the relays, so every source that has the site must name a cause.
      - record: feed_site_cause:lockstep:failed_by
        expr: >-
          group by (feed, site, cause) (lockstep_site_failed_by) unless on (feed, site) (
            (lockstep_site_up or lockstep_delivery_hosts)
            unless on (instance, feed, site) lockstep_site_failed_by)

      # It is muted or closed, or else LockstepSharedFailure or its cause's own alert tells of it.
      - record: feed_site:lockstep:excused
        expr: group by (feed, site) (lockstep_site_quiet or feed_site_cause:lockstep:failed_by)

      # Frames that were lost by another's fault do not excuse a site that is down later.
      - record: feed_site:lockstep:excused_outage
        expr: >-
          group by (feed, site) (lockstep_site_quiet) or feed_site:lockstep:excused
          and (feed_site:lockstep:silent or feed_site:lockstep:stalled or feed_site:lockstep:dark)

      - alert: LockstepNodeSilent
        expr: count by (site) (feed_site:lockstep:silent unless feed_site:lockstep:excused)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} is not answering: dead, or cut off"

      - alert: LockstepNodeStalled
        expr: feed_site:lockstep:stalled unless feed_site:lockstep:excused
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} is stalled: {{ $labels.feed }} is not reaching it"

      - alert: LockstepSiteDark
        expr: feed_site:lockstep:dark unless feed_site:lockstep:excused
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} is dark: no host delivers {{ $labels.feed }} to an output"

      # When one of those three last told of the site, or now if one is about to.
      - record: site:lockstep:paged
        expr: >-
          group by (site) (ALERTS{alertname=~"Lockstep(NodeSilent|NodeStalled|SiteDark)", alertstate="firing"})
          * time()
      - record: site:lockstep:told
        expr: >-
          group by (site) (ALERTS{alertname=~"Lockstep(NodeSilent|NodeStalled|SiteDark)"}) * time()
          or last_over_time(site:lockstep:paged[150s])
      - record: feed:lockstep:off_air:time
        expr: group by (feed) (feed:lockstep:off_air) * time()
      # Its losses are then no news, unless that was before the feed's last break.
      - record: feed_site:lockstep:losses_told
        expr: >-
          (0 * (feed_site:lockstep:missed_frames or feed_site:lockstep:was_down)
             + on (site) group_left () site:lockstep:told)
          > on (feed) group_left () (
            last_over_time(feed:lockstep:off_air:time[150s])
            or 0 * group by (feed) (feed_site:lockstep:missed_frames or feed_site:lockstep:was_down))

      - alert: LockstepFramesMissed
        expr: >-
          feed_site:lockstep:missed_frames
          unless last_over_time(feed_site:lockstep:excused[150s]) unless feed_site:lockstep:losses_told
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} played under 99.9% of {{ $labels.feed }} in the last two minutes"

      - alert: LockstepSiteWasDown
        expr: >-
          feed_site:lockstep:was_down
          unless last_over_time(feed_site:lockstep:excused_outage[150s]) unless feed_site:lockstep:losses_told
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} was down or unheard for part of {{ $labels.feed }} in the last two minutes"

      # It fires if a cause keeps any of those five from firing, and has no alert of its own.
      - alert: LockstepSharedFailure
        expr: >-
          count by (cause) (group by (cause, site) (
            last_over_time(feed_site_cause:lockstep:failed_by[150s])
            and on (feed, site)
              {__name__=~"feed_site:lockstep:(silent|stalled|dark|missed_frames|was_down)"}
            unless on (feed, site) lockstep_site_quiet))
          unless on (cause) label_replace(site:lockstep:told, "cause", "$1", "site", "(.*)")
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }} has failed, and {{ $value }} sites or hosts have lost frames by it"

      # Unless the other source has said that this one is dead.
      - alert: LockstepScrapeFailing
        expr: >-
          up{job="lockstep"} == 0 unless on (instance) (
            instance_feed:lockstep:last_known unless on (instance) (
              instance_feed:lockstep:last_known unless on (feed) feed:lockstep:off_air))
          unless on (instance) (
            last_over_time(lockstep_info[1d]) and on (node) label_replace(
              ALERTS{alertname="LockstepNodeSilent"} or lockstep_site_quiet, "node", "$1", "site", "(.*)"))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics: it is dead, frozen or unreachable"

      - alert: LockstepNoInput
        expr: >-
          max by (feed, node) (
            (lockstep_input_receiving{feed!=""} == 0) * on (instance) group_left (node) lockstep_info
            or (lockstep_info and on (instance) lockstep_input_receiving{feed=""} == 0))
          unless on (feed) feed:lockstep:off_air
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no input for {{ $labels.feed }}; the wall says whether to check its settings or the encoder"

      - alert: LockstepInputDamaged
        expr: >-
          max by (feed, node) (
            (on_air:lockstep:damaged_frames_2m{feed!=""} > 0)
              * on (instance) group_left (node) lockstep_info
            or (lockstep_info
                and on (instance) on_air:lockstep:damaged_frames_2m{feed=""} > 0))
          unless on (feed) feed:lockstep:off_air
        labels: {severity: warning}
        annotations:
          summary: "Frames of {{ $labels.feed }} are lost between the encoder and {{ $labels.node }}"

      - alert: LockstepInputLeg
        expr: >-
          max by (feed, node, leg) (
            (lockstep_leg_trouble{feed!=""} == 1) * on (instance) group_left (node) lockstep_info
            or (lockstep_leg_trouble{feed=""} == 1)
              * on (instance) group_left (feed, node) lockstep_info)
          unless on (feed) feed:lockstep:off_air
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The leg {{ $labels.leg }} into {{ $labels.node }} is down or losing packets"

      - alert: LockstepLineDead
        expr: >-
          max by (feed, site, line) (lockstep_site_line_dead) == 1
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The line {{ $labels.line }} of {{ $labels.site }} is dead"

      - alert: LockstepSiteOnOneHost
        expr: >-
          max by (feed, site) (lockstep_delivery_hosts_delivering) == 1
          and max by (feed, site) (lockstep_delivery_hosts) > 1
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is down to one host for {{ $labels.feed }}"

      - alert: LockstepKeyShared
        expr: max by (feed, site) (lockstep_site_key_shared) == 1 unless on (feed) feed:lockstep:off_air
        labels: {severity: critical}
        annotations:
          summary: "Two hosts are running with the key of {{ $labels.site }}"

      # As when an SRT receiver confirms too little. Such frames are not counted as missed.
      - alert: LockstepDeliveryUnknown
        expr: >-
          min by (feed, site) (
            lockstep_delivery_unknown_seconds
            - min_over_time(lockstep_delivery_unknown_seconds[2m])) > 120 * 0.001
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "Nobody saw whether {{ $labels.site }} got all of {{ $labels.feed }} in the last two minutes"

      - alert: LockstepNoSafeStandby
        expr: >-
          max by (feed, site) (lockstep_site_survives_parent_death{role="edge"}) == 0
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} would lose frames if its relay died"

      - alert: LockstepLatencyTooLow
        expr: >-
          max by (feed, site) (
            lockstep_site_lowest_latency_seconds > on (instance, feed) group_left () (
              lockstep_latency_seconds{feed!=""}
              or lockstep_latency_seconds{feed=""} * on (instance) group_left (feed) lockstep_info))
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} needs more latency than is set"

      - alert: LockstepClockError
        expr: >-
          max by (feed, site) (lockstep_site_clock_error_seconds{role="edge"} > 0.008
                               or lockstep_site_clock_locked{role="edge"} == 0)
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} cannot be sure that it is in step"

      - alert: LockstepNodeTrouble
        expr: >-
          max by (feed, site) (lockstep_site_troubles) > 0
          unless on (feed) feed:lockstep:off_air unless on (feed, site) feed_site:lockstep:excused
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} reports trouble; the wall says what"

      # A source that is cut off hears no site, so one that does has the last word.
      - alert: LockstepSiteNotReady
        expr: >-
          max by (match, site) (lockstep_match_site_ready) == 0
          and on (match) min by (match) (lockstep_match_begins_in_seconds) < 3600
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is not ready for {{ $labels.match }}, or is at risk; the wall says why"

      # One page for a match, while there is still time to act.
      - alert: LockstepMatchNotReady
        expr: >-
          count by (match) (
            min by (match, site) (lockstep_match_site_would_be_dark) == 1
            unless on (match, site) lockstep_match_site_ready == 1
            unless on (site) site:lockstep:told)
          and on (match) min by (match) (lockstep_match_begins_in_seconds) < 600
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sites would be dark at the kick-off of {{ $labels.match }}; the wall says which, and why"

      # If the encoder never stops, nothing ends such an `off-air`, and a match would have no alerts.
      - alert: LockstepPlayingOffAir
        expr: >-
          min by (feed) (lockstep_delivery_off_air_without_end) == 1
          and max by (feed) (lockstep_delivery_hosts_delivering) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.feed }} plays off air, so it raises no other alert: run on-air, or give off-air an end"

      - alert: LockstepKeyExpiring
        expr: max by (feed, site) (lockstep_site_key_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The key of {{ $labels.site }} expires within two weeks"
