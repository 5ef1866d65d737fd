# Each alert stays quiet through what is usual, and fires for what is not.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - name: one failure is not an alert, and repeated ones are
    interval: 1m
    input_series:
      - {series: 'stile_endpoint_errors_total{instance="a", code="peer_failed"}', values: '0x4 1x15 2+1x15'}
    alert_rule_test:
      - {eval_time: 6m, alertname: StilePeersFailing}
      - {eval_time: 11m, alertname: StilePeersFailing}
      - eval_time: 30m
        alertname: StilePeersFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, code: peer_failed}
            exp_annotations: {summary: "a keeps finding a peer with no working lane"}

  - name: a revoked region is not a bug, and a bad offset is
    interval: 1m
    input_series:
      - {series: 'stile_endpoint_errors_total{instance="a", code="bad_key"}', values: '0+5x30'}
      - {series: 'stile_endpoint_errors_total{instance="a", code="out_of_bounds"}', values: '0x19 1x10'}
    alert_rule_test:
      - {eval_time: 15m, alertname: StileOperationsRejected}
      - eval_time: 21m
        alertname: StileOperationsRejected
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, code: out_of_bounds}
            exp_annotations: {summary: "Peers reject operations from a with out_of_bounds"}

  - name: a pulled cable fires with no traffic at all, and a flap does not
    interval: 15s
    input_series:
      - {series: 'stile_port_up{instance="a", lane="0", kind="fabric"}', values: '1x40'}
      - {series: 'stile_port_up{instance="a", lane="3", kind="fallback"}', values: '1x3 0x1 1x13 0x20'}
    alert_rule_test:
      - {eval_time: 1m15s, alertname: StileLinkDown}
      - {eval_time: 4m, alertname: StileLinkDown}
      - eval_time: 6m15s
        alertname: StileLinkDown
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "3", kind: fallback}
            exp_annotations: {summary: "Lane 3 of a has no carrier or no address"}

  - name: lanes that share a card are one alert for their node
    interval: 1m
    input_series:
      - {series: 'stile_port_shared{instance="a", lane="0", kind="fabric"}', values: '1x10'}
      - {series: 'stile_port_shared{instance="a", lane="1", kind="fabric"}', values: '1x10'}
      - {series: 'stile_port_shared{instance="b", lane="0", kind="fabric"}', values: '0x10'}
    alert_rule_test:
      - eval_time: 8m
        alertname: StileLanesShareACard
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Lanes of a may share one network card"}

  - name: one peer's lane is not a port, nor is a short outage
    interval: 1m
    input_series:
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="up"}', values: '511x40'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="down"}', values: '0x40'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '510x9 0x2 511x9 0x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="down"}', values: '1x9 511x2 0x9 511x20'}
    alert_rule_test:
      - {eval_time: 9m, alertname: StilePortDown}
      - {eval_time: 12m, alertname: StilePortDown}
      - eval_time: 30m
        alertname: StilePortDown
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of a fails toward most peers"}

  - name: peers that have gone are not a port
    interval: 1m
    input_series:
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="up"}', values: '2x20'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="down"}', values: '9x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '2x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="down"}', values: '9x20'}
    alert_rule_test:
      - {eval_time: 15m, alertname: StilePortDown}

  - name: a port that passes nothing is one alert, on its own node, and a flap is none
    interval: 1m
    input_series:
      - {series: 'stile_lane_received_bytes_total{instance="dark", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="dark", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lane_received_bytes_total{instance="sound", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="sound", lane="1", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="light", lane="0", kind="fabric"}', values: '0+6000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="light", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lane_received_bytes_total{instance="unplugged", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="unplugged", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_port_up{instance="unplugged", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lane_received_bytes_total{instance="reset", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="reset", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lanes{instance="reset", lane="1", kind="fabric", direction="in", state="down"}', values: '1x30'}
      - {series: 'stile_lanes{instance="sender", lane="0", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="sender", lane="0", kind="fabric", direction="out", state="down"}', values: '0x30'}
      - {series: 'stile_lanes{instance="sender", lane="1", kind="fabric", direction="out", state="up"}', values: '3x4 2x1 3x7 2x15'}
      - {series: 'stile_lanes{instance="sender", lane="1", kind="fabric", direction="out", state="down"}', values: '0x4 1x1 0x7 1x15'}
    alert_rule_test:
      - {eval_time: 6m, alertname: StilePortDark}
      - {eval_time: 14m, alertname: StilePortDark}
      - eval_time: 25m
        alertname: StilePortDark
        exp_alerts:
          - exp_labels: {instance: dark, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of dark receives nothing, and senders find it down"}

  - name: a port that a firewall has closed is dark, though its own dials work
    interval: 1m
    input_series:
      - {series: 'stile_lane_received_bytes_total{instance="walled", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="walled", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lanes{instance="walled", lane="0", kind="fabric", direction="in", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="walled", lane="0", kind="fabric", direction="in", state="down"}', values: '0x30'}
      - {series: 'stile_lanes{instance="walled", lane="0", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="walled", lane="1", kind="fabric", direction="in", state="down"}', values: '3x30'}
      - {series: 'stile_lanes{instance="walled", lane="1", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="sender", lane="0", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="sender", lane="0", kind="fabric", direction="out", state="down"}', values: '0x30'}
      - {series: 'stile_lanes{instance="sender", lane="1", kind="fabric", direction="out", state="up"}', values: '2x30'}
      - {series: 'stile_lanes{instance="sender", lane="1", kind="fabric", direction="out", state="down"}', values: '1x30'}
    alert_rule_test:
      - {eval_time: 25m, alertname: StilePortDown}
      - eval_time: 25m
        alertname: StilePortDark
        exp_alerts:
          - exp_labels: {instance: walled, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of walled receives nothing, and senders find it down"}

  - name: nor is a lane dark that its senders leave unused, or have lost themselves, or a dead peer has
    interval: 1m
    input_series:
      - {series: 'stile_lane_received_bytes_total{instance="a", lane="0", kind="fabric"}', values: '0+60000000x30'}
      - {series: 'stile_lane_received_bytes_total{instance="a", lane="1", kind="fabric"}', values: '0x30'}
      - {series: 'stile_lanes{instance="bereaved", lane="0", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="bereaved", lane="0", kind="fabric", direction="out", state="down"}', values: '1x30'}
      - {series: 'stile_lanes{instance="bereaved", lane="1", kind="fabric", direction="out", state="up"}', values: '2x30'}
      - {series: 'stile_lanes{instance="bereaved", lane="1", kind="fabric", direction="out", state="idle"}', values: '1x30'}
      - {series: 'stile_lanes{instance="bereaved", lane="1", kind="fabric", direction="out", state="down"}', values: '1x30'}
      - {series: 'stile_lanes{instance="broken", lane="0", kind="fabric", direction="out", state="up"}', values: '3x30'}
      - {series: 'stile_lanes{instance="broken", lane="0", kind="fabric", direction="out", state="down"}', values: '0x30'}
      - {series: 'stile_lanes{instance="broken", lane="1", kind="fabric", direction="out", state="up"}', values: '0x30'}
      - {series: 'stile_lanes{instance="broken", lane="1", kind="fabric", direction="out", state="down"}', values: '3x30'}
    alert_rule_test:
      - {eval_time: 25m, alertname: StilePortDark}

  - name: a slow lane works, so its port is not down
    interval: 1m
    input_series:
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="up"}', values: '511x20'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="down"}', values: '0x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '1x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="slow"}', values: '500x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="down"}', values: '10x20'}
    alert_rule_test:
      - {eval_time: 15m, alertname: StilePortDown}

  - name: a lane that stays slow toward most peers is an alert, and a fallback is meant to be slow
    interval: 1m
    input_series:
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '510x9 0x2 511x9 11x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="slow"}', values: '1x9 511x2 0x9 500x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="in", state="up"}', values: '511x43'}
      - {series: 'stile_lanes{instance="a", lane="3", kind="fallback", direction="out", state="up"}', values: '0x43'}
      - {series: 'stile_lanes{instance="a", lane="3", kind="fallback", direction="out", state="slow"}', values: '5x43'}
    alert_rule_test:
      - {eval_time: 9m, alertname: StileLaneSlow}
      - {eval_time: 12m, alertname: StileLaneSlow}
      - eval_time: 30m
        alertname: StileLaneSlow
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of a is too slow to be of use toward most peers"}

  - name: a lane that loses packets is one alert, though now and then a scrape finds it up or silent
    interval: 15s
    input_series:
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="slow"}', values: '1x15 0 1x14 0 1x14 0 1x14 0 1x14'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '0x15 0 0x14 1 0x14 0 0x14 1 0x14'}
    alert_rule_test:
      - eval_time: 12m
        alertname: StileLaneSlow
        exp_alerts: &lossy
          - exp_labels: {instance: a, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of a is too slow to be of use toward most peers"}
      - {eval_time: 16m, alertname: StileLaneSlow, exp_alerts: *lossy}

  - name: a trickle on the fallback is usual
    interval: 1m
    input_series:
      - {series: 'stile_lane_sent_bytes_total{instance="a", lane="0", kind="fabric"}', values: '0+1000x50'}
      - {series: 'stile_lane_sent_bytes_total{instance="a", lane="3", kind="fallback"}', values: '0+10x20 200+500x30'}
      - {series: 'stile_fallback_sent_bytes_total{instance="a"}', values: '0+10x20 200+500x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: StileOnFallback}
      - eval_time: 45m
        alertname: StileOnFallback
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Over a tenth of what a sends takes the fallback"}

  - name: between ranks that prefer different cards, the kind of the peer's lane counts
    interval: 1m
    input_series:
      - {series: 'stile_lane_sent_bytes_total{instance="a", lane="0", kind="fabric"}', values: '0x20 0+1000x30'}
      - {series: 'stile_lane_sent_bytes_total{instance="a", lane="1", kind="fallback"}', values: '0+1000x20 20000x30'}
      - {series: 'stile_fallback_sent_bytes_total{instance="a"}', values: '0x20 0+1000x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: StileOnFallback}
      - eval_time: 45m
        alertname: StileOnFallback
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Over a tenth of what a sends takes the fallback"}

  - name: a port may flap several times an hour
    interval: 1m
    input_series:
      - {series: 'stile_endpoints{instance="a"}', values: '511x60'}
      - {series: 'stile_origins{instance="a"}', values: '511x60'}
      - {series: 'stile_lane_changes_total{instance="a", lane="2", kind="fabric", event="down"}', values: '0+100x30 3000+2000x30'}
    alert_rule_test:
      - {eval_time: 30m, alertname: StileLaneFlapping}
      - eval_time: 55m
        alertname: StileLaneFlapping
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "2"}
            exp_annotations: {summary: "Lane 2 of a goes down more than once a minute"}

  - name: a few reissues are usual
    interval: 1m
    input_series:
      - {series: 'stile_payload_bytes_total{instance="a"}', values: '0+1000x50'}
      - {series: 'stile_reissued_bytes_total{instance="a"}', values: '0+30x20 600+300x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: StileReissuing}
      - eval_time: 45m
        alertname: StileReissuing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a sends over a tenth of its payload twice"}

  - name: a rare slow fence is usual
    interval: 1m
    input_series:
      - {series: 'stile_fence_wait_seconds_bucket{instance="a", le="0.25"}', values: '0+999x20 19980+900x30'}
      - {series: 'stile_fence_wait_seconds_bucket{instance="a", le="0.5"}', values: '0+1000x20 20000+1000x30'}
      - {series: 'stile_fence_wait_seconds_bucket{instance="a", le="+Inf"}', values: '0+1000x20 20000+1000x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: StileFencesSlow}
      - eval_time: 45m
        alertname: StileFencesSlow
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "One fence in a hundred on a waits over 250 ms"}

  - name: a queue may fill for a moment
    interval: 1m
    input_series:
      - {series: 'stile_deepest_queue_operations{instance="a"}', values: '0 131072 131072 10x7 100000x10'}
    alert_rule_test:
      - {eval_time: 2m, alertname: StileQueueDeep}
      - eval_time: 18m
        alertname: StileQueueDeep
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "An endpoint on a issues faster than its peer takes"}

  - name: one damaged connection is an alert
    interval: 1m
    input_series:
      - {series: 'stile_lane_changes_total{instance="a",lane="0",kind="fabric",event="damaged"}', values: '0x20'}
      - {series: 'stile_lane_changes_total{instance="a",lane="1",kind="fabric",event="damaged"}', values: '0x9 1x10'}
    alert_rule_test:
      - {eval_time: 8m, alertname: StileDataDamaged}
      - eval_time: 15m
        alertname: StileDataDamaged
        exp_alerts:
          - exp_labels: {instance: a, lane: "1", severity: warning}
            exp_annotations: {summary: "Lane 1 of a receives bytes that changed on their way"}

  - name: one port scan is not an alert
    interval: 1m
    input_series:
      - {series: 'stile_connections_refused_total{instance="a"}', values: '0 4x19 5+30x20'}
    alert_rule_test:
      - {eval_time: 2m, alertname: StileConnectionsRefused}
      - {eval_time: 12m, alertname: StileConnectionsRefused}
      - eval_time: 35m
        alertname: StileConnectionsRefused
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a keeps refusing connections"}

  - name: what happened before the first scrape fires too, and again after a restart
    interval: 1m
    input_series:
      - {series: 'stile_start_time_seconds{instance="a"}', values: '1x99 2x30'}
      - {series: 'stile_endpoint_errors_total{instance="a", code="misaligned"}', values: '1x130'}
      - {series: 'stile_lane_changes_total{instance="a", lane="1", kind="fabric", event="damaged"}', values: '1x130'}
    alert_rule_test:
      - eval_time: 1m
        alertname: StileOperationsRejected
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, code: misaligned}
            exp_annotations: {summary: "Peers reject operations from a with misaligned"}
      - eval_time: 1m
        alertname: StileDataDamaged
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "1"}
            exp_annotations: {summary: "Lane 1 of a receives bytes that changed on their way"}
      - {eval_time: 15m, alertname: StileOperationsRejected}
      - {eval_time: 70m, alertname: StileDataDamaged}
      - eval_time: 101m
        alertname: StileOperationsRejected
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, code: misaligned}
            exp_annotations: {summary: "Peers reject operations from a with misaligned"}
      - eval_time: 101m
        alertname: StileDataDamaged
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "1"}
            exp_annotations: {summary: "Lane 1 of a receives bytes that changed on their way"}
      - {eval_time: 115m, alertname: StileOperationsRejected}

  - name: a state that is left over from the last work is no alert, until work shows that it holds
    interval: 1m
    input_series:
      - {series: 'stile_operations_total{instance="a"}', values: '0 9x20 10+1x20'}
      - {series: 'stile_applied_operations_total{instance="a"}', values: '0x42'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="up"}', values: '1x42'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="down"}', values: '0x42'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '1 0x41'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="down"}', values: '0 1x41'}
      - {series: 'stile_lanes{instance="a", lane="2", kind="fabric", direction="out", state="up"}', values: '1 0x20 1x20'}
      - {series: 'stile_lanes{instance="a", lane="2", kind="fabric", direction="out", state="slow"}', values: '0 1x20 0x20'}
      - {series: 'stile_lanes{instance="a", lane="2", kind="fabric", direction="out", state="down"}', values: '0x42'}
    alert_rule_test:
      - {eval_time: 7m, alertname: StilePortDown}
      - {eval_time: 7m, alertname: StileLaneSlow}
      - {eval_time: 20m, alertname: StilePortDown}
      - eval_time: 30m
        alertname: StilePortDown
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, lane: "1", kind: fabric}
            exp_annotations: {summary: "Lane 1 of a fails toward most peers"}

  - name: peers that have gone are not a port, though the living ones need only one lane
    interval: 1m
    input_series:
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="up"}', values: '2x20'}
      - {series: 'stile_lanes{instance="a", lane="0", kind="fabric", direction="out", state="down"}', values: '1x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="up"}', values: '0x20'}
      - {series: 'stile_lanes{instance="a", lane="1", kind="fabric", direction="out", state="down"}', values: '1x20'}
    alert_rule_test:
      - {eval_time: 15m, alertname: StilePortDown}

  - name: one flap is not many when the peers have left
    interval: 1m
    input_series:
      - {series: 'stile_endpoints{instance="a"}', values: '511x5 0x20'}
      - {series: 'stile_origins{instance="a"}', values: '511x6 0x19'}
      - {series: 'stile_lane_changes_total{instance="a", lane="2", kind="fabric", event="down"}', values: '0x3 1022x22'}
    alert_rule_test:
      - {eval_time: 14m, alertname: StileLaneFlapping}
      - {eval_time: 17m, alertname: StileLaneFlapping}

  - name: nor at a node that makes an endpoint for each request
    interval: 15s
    input_series:
      - {series: 'stile_endpoints{instance="a"}', values: '1x100'}
      - {series: 'stile_origins{instance="a"}', values: '0x100'}
      - {series: 'stile_lane_changes_total{instance="a", lane="2", kind="fabric", event="down"}', values: '0x12 30 70x86'}
    alert_rule_test:
      - {eval_time: 10m, alertname: StileLaneFlapping}
      - {eval_time: 16m, alertname: StileLaneFlapping}
