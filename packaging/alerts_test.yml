# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: quiet for two minutes, then everything fails, then the feed is marked off air
    interval: 1m
    input_series:
      - series: 'up{instance="b",job="lockstep"}'
        values: 1x2 0x10
      - series: 'lockstep_info{instance="b",feed="final",node="backup"}'
        values: 1x2 stale
      - series: 'lockstep_state{instance="b",state="off_air"}'
        values: 0x2 stale
      - series: 'lockstep_info{instance="a",feed="final",node="main"}'
        values: 1x13
      - series: 'lockstep_state{instance="a",state="off_air"}'
        values: 0x8 1x4
      - series: 'lockstep_latency_seconds{instance="a"}'
        values: 1.2x13
      - series: 'lockstep_input_receiving{instance="a"}'
        values: 1x2 0x10
      - series: 'lockstep_input_damaged_frames_total{instance="a"}'
        values: 0x2 1+1x10
      - series: 'lockstep_site_up{instance="a",feed="final",site="lima",role="edge"}'
        values: 1x2 0x10
      - series: 'lockstep_site_stalled{instance="a",feed="final",site="lima",role="edge"}'
        values: 0x2 1x10
      - series: 'lockstep_site_frames_output_total{instance="a",feed="final",site="lima",role="edge"}'
        values: 0+3600x13
      - series: 'lockstep_site_frames_missed_total{instance="a",feed="final",site="lima",role="edge"}'
        values: 0+1x2 10+10x10
      - series: 'lockstep_site_survives_parent_death{instance="a",feed="final",site="lima",role="edge"}'
        values: 1x2 0x10
      - series: 'lockstep_site_lowest_latency_seconds{instance="a",feed="final",site="lima",role="edge"}'
        values: 0.7x2 1.3x10
      - series: 'lockstep_site_clock_error_seconds{instance="a",feed="final",site="lima",role="edge"}'
        values: 0.002x2 0.009x10
      - series: 'lockstep_site_troubles{instance="a",feed="final",site="lima",role="edge"}'
        values: 0x2 1x10
      - series: 'lockstep_site_key_expiry_timestamp_seconds{instance="a",feed="final",site="lima",role="edge"}'
        values: 9999999x2 99999x10
      # One source cannot hear this site, but the other can.
      - series: 'lockstep_site_up{instance="a",feed="final",site="oslo",role="edge"}'
        values: 0x13
      - series: 'lockstep_site_up{instance="c",feed="final",site="oslo",role="edge"}'
        values: 1x13
    promql_expr_test:
      - expr: ALERTS
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="LockstepScrapeFailing"}', value: 1}
          - {labels: '{alertname="LockstepNoInput"}', value: 1}
          - {labels: '{alertname="LockstepInputDamaged"}', value: 1}
          - {labels: '{alertname="LockstepNodeSilent",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepNodeStalled",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepNoSafeStandby",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepLatencyTooLow",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepClockError",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepNodeTrouble",site="lima"}', value: 1}
          - {labels: '{alertname="LockstepKeyExpiring",site="lima"}', value: 1}
      - expr: count by (alertname) (ALERTS)
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LockstepKeyExpiring"}', value: 1}

  - name: a feed that is off air silences nothing of another feed
    interval: 1m
    input_series:
      - series: 'lockstep_info{instance="a",feed="cup",node="main"}'
        values: 1x8
      - series: 'lockstep_state{instance="a",feed="final",state="off_air"}'
        values: 1x8
      - series: 'lockstep_input_receiving{instance="a",feed="final"}'
        values: 0x8
      - series: 'lockstep_input_receiving{instance="a",feed="third"}'
        values: 0x8
      - series: 'lockstep_state{instance="b",feed="semi",state="off_air"}'
        values: 0x2 stale
      - series: 'lockstep_state{instance="b",feed="final",state="off_air"}'
        values: 1x2 stale
      - series: 'lockstep_state{instance="c",feed="final",state="off_air"}'
        values: 1x2 stale
      - series: 'up{instance="b",job="lockstep"}'
        values: 1x2 0x5
      - series: 'up{instance="c",job="lockstep"}'
        values: 1x2 0x5
    promql_expr_test:
      - expr: count by (alertname, instance, feed) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="LockstepScrapeFailing",instance="b"}', value: 1}
          - {labels: '{alertname="LockstepNoInput",feed="third"}', value: 1}

  - name: a slate between two matches raises nothing until the next one begins
    interval: 1m
    input_series:
      - series: 'lockstep_delivery_between_matches{instance="a",feed="final"}'
        values: 1x4 0x4
      - series: 'lockstep_delivery_on_air{instance="a",feed="final"}'
        values: 1x9
      - series: 'lockstep_delivery_hosts_delivering{instance="a",feed="final",site="oslo"}'
        values: 0x9
      - series: 'lockstep_site_troubles{instance="a",feed="final",site="main"}'
        values: 1x4 0x4
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="LockstepSiteDark",site="oslo"}', value: 1}]

  - name: after off-air a standby needs no input though the leader has a slate, until any source hears of on-air
    interval: 1m
    input_series:
      - series: 'lockstep_info{instance="b",feed="final",node="standby"}'
        values: 1x6
      - series: 'lockstep_input_receiving{instance="b"}'
        values: 0x6
      - series: 'lockstep_leg_trouble{instance="b",leg="one"}'
        values: 1x6
      - series: 'lockstep_delivery_off_air{instance="b",feed="final"}'
        values: 1x6
      - series: 'lockstep_delivery_off_air{instance="a",feed="final"}'
        values: 1x3 0x2
    promql_expr_test:
      - expr: ALERTS
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="LockstepNoInput"}', value: 1}
          - {labels: '{alertname="LockstepInputLeg"}', value: 1}

  - name: a site that is shut down under off-air raises nothing, but a feed that plays on with no end to it does
    interval: 1m
    input_series:
      - series: 'lockstep_delivery_off_air{instance="a",feed="final"}'
        values: 1x6 0x2
      - series: 'lockstep_delivery_off_air_without_end{instance="a",feed="final"}'
        values: 1x6 0x2
      - series: 'lockstep_delivery_on_air{instance="a",feed="final"}'
        values: 1x9
      - series: 'lockstep_delivery_between_matches{instance="a",feed="final"}'
        values: 0x9
      - series: 'lockstep_delivery_hosts_delivering{instance="a",feed="final",site="oslo"}'
        values: 1x9
      - series: 'lockstep_site_up{instance="a",feed="final",site="rome"}'
        values: 0x9
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="LockstepPlayingOffAir"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="LockstepNodeSilent"}', value: 1}

  - name: a site loses one host, and then the other
    interval: 1m
    input_series:
      - series: 'lockstep_site_up{instance="a",feed="final",site="oslo-a",host_of="oslo"}'
        values: 0x8
      - series: 'lockstep_delivery_hosts{instance="a",feed="final",site="oslo"}'
        values: 2x8
      - series: 'lockstep_delivery_hosts_delivering{instance="a",feed="final",site="oslo"}'
        values: 1x3 0x4
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="LockstepSiteOnOneHost",site="oslo"}', value: 1}]
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="LockstepSiteDark",site="oslo"}', value: 1}]

  - name: a spare line, an input leg and a shared key each have an alert of their own
    interval: 1m
    input_series:
      - series: 'lockstep_info{instance="a",feed="final",node="main"}'
        values: 1x3
      - series: 'lockstep_leg_trouble{instance="a",leg="rtp://:5002"}'
        values: 1x3
      - series: 'lockstep_site_line_dead{instance="a",feed="final",site="lima",line="lte"}'
        values: 1x3
      - series: 'lockstep_site_key_shared{instance="a",feed="final",site="oslo"}'
        values: 1x3
    promql_expr_test:
      - expr: count by (alertname, feed) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LockstepInputLeg",feed="final"}', value: 1}
          - {labels: '{alertname="LockstepLineDead",feed="final"}', value: 1}
          - {labels: '{alertname="LockstepKeyShared",feed="final"}', value: 1}

  - name: an edge that keeps restarting raises an alert, and one that was only unheard does not
    interval: 15s
    input_series:
      - series: 'lockstep_delivery_unrecorded_seconds{instance="a",feed="final",site="lima"}'
        values: 0x4 3+3x4 15x20
      - series: 'lockstep_delivery_unrecorded_seconds{instance="a",feed="final",site="oslo"}'
        values: 7x7 12 7x20
      # A source that has restarted is catching up on an old outage.
      - series: 'lockstep_delivery_unrecorded_seconds{instance="b",feed="final",site="rome"}'
        values: 0x4 60x24
      - series: 'lockstep_delivery_unrecorded_seconds{instance="a",feed="final",site="rome"}'
        values: 60x29
    promql_expr_test:
      - expr: count by (alertname, site) (max_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{labels: '{alertname="LockstepSiteWasDown",site="lima"}', value: 1}]
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []

  - name: a source that is cut off, and has not heard of on-air, silences nothing
    interval: 1m
    input_series:
      - series: 'lockstep_delivery_between_matches{instance="cut",feed="final"}'
        values: 1x3
      - series: 'lockstep_delivery_between_matches{instance="a",feed="final"}'
        values: 0x3
      - series: 'lockstep_site_up{instance="a",feed="final",site="rome"}'
        values: 0x3
      - series: 'lockstep_state{instance="cut",feed="third",state="off_air"}'
        values: 1x3
      - series: 'lockstep_delivery_between_matches{instance="a",feed="third"}'
        values: 0x3
      - series: 'lockstep_delivery_on_air{instance="a",feed="third"}'
        values: 1x3
      - series: 'lockstep_delivery_hosts_delivering{instance="a",feed="third",site="oslo"}'
        values: 1x3
      - series: 'lockstep_site_up{instance="a",feed="third",site="rome"}'
        values: 0x3
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="LockstepNodeSilent",site="rome"}', value: 1}]
      - expr: count by (site) (feed_site:lockstep:silent)
        eval_time: 2m
        exp_samples: [{labels: '{site="rome"}', value: 2}]

  - name: what went wrong in a break raises nothing in the next match, and what goes wrong in that does
    interval: 15s
    input_series:
      - series: 'lockstep_info{instance="a",feed="final",node="main"}'
        values: 1x16
      - series: 'lockstep_delivery_between_matches{instance="a",feed="final"}'
        values: 0x2 1x3 0x9
      - series: 'lockstep_input_damaged_frames_total{instance="a"}'
        values: 0x4 9x5 10x5
      - series: 'lockstep_delivery_unrecorded_seconds{instance="a",feed="final",site="rome"}'
        values: 0x4 6x5 9x5
      - series: 'lockstep_delivery_frames_played_total{instance="a",feed="final",site="oslo"}'
        values: 0+750x16
      - series: 'lockstep_delivery_frames_missed_total{instance="a",feed="final",site="oslo"}'
        values: 0x4 200x5 250x5
      - series: 'lockstep_site_frames_output_total{instance="a",feed="final",site="lima",role="edge"}'
        values: 0+750x16
      - series: 'lockstep_site_frames_missed_total{instance="a",feed="final",site="lima",role="edge"}'
        values: 0x4 200x5 250x5
    promql_expr_test:
      - expr: max_over_time(ALERTS[3m])
        eval_time: 2m30s
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m15s
        exp_samples:
          - {labels: '{alertname="LockstepInputDamaged"}', value: 1}
          - {labels: '{alertname="LockstepSiteWasDown",site="rome"}', value: 1}
          - {labels: '{alertname="LockstepFramesMissed",site="oslo"}', value: 1}
          - {labels: '{alertname="LockstepFramesMissed",site="lima"}', value: 1}

  - name: a source's restart just after a break does not hide that a site was down
    interval: 15s
    input_series:
      - series: 'lockstep_delivery_between_matches{instance="a",feed="final"}'
        values: 1x3 0x20
      - series: 'lockstep_delivery_unrecorded_seconds{instance="a",feed="final",site="rome"}'
        values: 14x4 0x1 5x17
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m15s
        exp_samples: [{labels: '{alertname="LockstepSiteWasDown",site="rome"}', value: 1}]
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []

  - name: a site that no source finds ready is told in the hour before kick-off
    interval: 15s
    input_series:
      - series: 'lockstep_match_begins_in_seconds{instance="a",match="final"}'
        values: 3720-15x20
      - series: 'lockstep_match_site_ready{instance="a",match="final",site="rome"}'
        values: 0x20
      - series: 'lockstep_match_site_ready{instance="a",match="final",site="oslo"}'
        values: 0x20
      - series: 'lockstep_match_site_ready{instance="b",match="final",site="oslo"}'
        values: 1x20
    promql_expr_test:
      - expr: ALERTS
        eval_time: 1m45s
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="LockstepSiteNotReady",site="rome"}', value: 1}]

  - name: time that nobody saw played is told while it grows
    interval: 15s
    input_series:
      - series: 'lockstep_delivery_unknown_seconds{instance="a",feed="final",site="tv2"}'
        values: 0+3x4 12x20
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="LockstepDeliveryUnknown",site="tv2"}', value: 1}]
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []

  - name: a hub's death is one alert, also once it is back
    interval: 15s
    input_series:
      - series: 'lockstep_site_up{feed="a",site="hub"}'
        values: 1x3 0x8 1x27
      - series: 'lockstep_site_up{feed="b",site="hub"}'
        values: 1x3 0x8 1x27
      - series: 'lockstep_delivery_unrecorded_seconds{feed="a",site="hub"}'
        values: 0x3 15+15x8 135x27
      - series: 'lockstep_delivery_hosts_delivering{feed="a",site="tv2"}'
        values: 1x3 0x8 1x27
      - series: 'lockstep_delivery_unrecorded_seconds{feed="a",site="tv2"}'
        values: 0x3 15+15x8 135x27
      - series: 'lockstep_site_failed_by{feed="a",site="tv2",cause="hub"}'
        values: _x4 1x8 stale
    promql_expr_test:
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="LockstepNodeSilent",site="hub"}', value: 1}

  - name: a cause with no alert of its own gets one, and hides no other site's fault
    interval: 15s
    input_series:
      - series: 'lockstep_site_up{feed="a",site="oslo"}'
        values: 1x3 0x16
      - series: 'lockstep_site_up{feed="a",site="rome"}'
        values: 1x3 0x16
      - series: 'lockstep_site_up{feed="a",site="lima"}'
        values: 1x3 0x16
      - series: 'lockstep_site_failed_by{feed="a",site="oslo",cause="the region eu"}'
        values: _x4 1x16
      - series: 'lockstep_site_failed_by{feed="a",site="rome",cause="the region eu"}'
        values: _x4 1x16
    promql_expr_test:
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="LockstepSharedFailure",cause="the region eu"}', value: 1}
          - {labels: '{alertname="LockstepNodeSilent",site="lima"}', value: 1}

  - name: a shop that is closed raises nothing as it opens, and one that stays off does
    interval: 15s
    input_series:
      - series: 'lockstep_site_up{feed="a",site="shop"}'
        values: 0x11 1x20
      - series: 'lockstep_site_up{feed="a",site="late"}'
        values: 0x32
      - series: 'lockstep_delivery_unrecorded_seconds{feed="a",site="shop"}'
        values: 0+15x11 165x20
      - series: 'lockstep_site_quiet{feed="a",site="shop"}'
        values: 1x12 stale
      - series: 'lockstep_site_quiet{feed="a",site="late"}'
        values: 1x12 stale
    promql_expr_test:
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="LockstepNodeSilent",site="late"}', value: 1}

  - name: sites that would be dark are one page, ten minutes before the kick-off
    interval: 15s
    input_series:
      - series: 'lockstep_match_begins_in_seconds{match="final"}'
        values: 720-15x20
      - series: 'lockstep_match_begins_in_seconds{match="third"}'
        values: 720-15x20
      - series: 'lockstep_match_site_would_be_dark{match="final",site="oslo"}'
        values: 1x20
      - series: 'lockstep_match_site_would_be_dark{match="final",site="rome"}'
        values: 1x20
      - series: 'lockstep_match_site_would_be_dark{match="third",site="lima"}'
        values: 0x20
      - series: 'lockstep_match_site_would_be_dark{match="third",site="pune",instance="cut"}'
        values: 1x20
      - series: 'lockstep_match_site_ready{match="third",site="pune",instance="a"}'
        values: 1x20
    promql_expr_test:
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LockstepMatchNotReady",match="final"}', value: 1}

  - name: a source's death is one alert if the other source tells of it
    interval: 15s
    input_series:
      - series: 'up{instance="b",job="lockstep"}'
        values: 1x3 0x16
      - series: 'lockstep_info{instance="b",feed="a",node="backup"}'
        values: 1x3 stale
      - series: 'lockstep_site_up{feed="a",site="backup"}'
        values: 1x3 0x16
    promql_expr_test:
      - expr: count by (alertname, site, cause, match) (max_over_time(ALERTS{alertstate="firing",severity="critical"}[10m]))
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="LockstepNodeSilent",site="backup"}', value: 1}

  - name: a cause that only one source sees excuses nothing
    interval: 15s
    input_series:
      - series: 'lockstep_site_up{instance="a",feed="a",site="rome"}'
        values: 0x8
      - series: 'lockstep_site_up{instance="cut",feed="a",site="rome"}'
        values: 0x8
      - series: 'lockstep_site_failed_by{instance="cut",feed="a",site="rome",cause="relay"}'
        values: 1x8
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="LockstepNodeSilent",site="rome"}', value: 1}]
