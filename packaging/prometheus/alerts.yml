# Alerts for Stile nodes. docs/operations.md says what to do about each.
#
# Lanes flap several times an hour and Stile rides that out, so nothing here fires
# for one flap. What is critical is what makes an application's operations fail.
groups:
  - name: stile
    rules:
      - alert: StilePeersFailing
        # For longer than the window, so that one failure wakes nobody.
        expr: |
          increase(stile_endpoint_errors_total{code="peer_failed"}[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps finding a peer with no working lane"

      - alert: StileOperationsRejected
        # A count that is there from the first scrape of a node, or of its successor, never increases.
        expr: |
          increase(stile_endpoint_errors_total{code=~"out_of_bounds|misaligned|access_denied"}[10m]) > 0
          or stile_endpoint_errors_total{code=~"out_of_bounds|misaligned|access_denied"} > 0
            unless last_over_time(stile_endpoint_errors_total[1h] offset 10m)
          or stile_endpoint_errors_total{code=~"out_of_bounds|misaligned|access_denied"} > 0
            and ignoring (code) changes(stile_start_time_seconds[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Peers reject operations from {{ $labels.instance }} with {{ $labels.code }}"

      - alert: StileLinkDown
        # The kernel says so, and it takes no traffic to find out. Not a flap, though.
        expr: stile_port_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} has no carrier or no address"

      - alert: StileLanesShareACard
        expr: max without (lane, kind) (stile_port_shared) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lanes of {{ $labels.instance }} may share one network card"

      - alert: StilePortDown
        # Peers that have gone are down on every lane, so those are taken off, and another fabric lane
        # must work. A node with no work has only old news of its lanes.
        expr: |
          sum without (state, direction) (stile_lanes{kind="fabric", state=~"down|silent|connecting"})
            - ignoring (lane) group_left
              min without (lane) (sum without (state, direction) (stile_lanes{kind="fabric", state=~"down|silent|connecting"}))
            > sum without (state, direction) (stile_lanes{kind="fabric", state=~"up|slow"})
          and ignoring (lane)
            max without (lane) (sum without (state, direction) (stile_lanes{kind="fabric", state=~"up|slow"}))
            > 2 * min without (lane) (sum without (state, direction) (stile_lanes{kind="fabric", state=~"up|slow"}))
          unless ignoring (lane, kind)
            rate(stile_operations_total[4m]) + rate(stile_applied_operations_total[4m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} fails toward most peers"

      - alert: StilePortDark
        # A receiver cannot tell a port that passes nothing from one that nobody dials, and a sender
        # has just one bad peer. So it takes both: a lane that brings nothing beside busy ones, and
        # a sender whose lane of that number fails toward a living peer, though it works toward others.
        # Connections that have closed are left to StilePortDown, unless the port's own dials work:
        # that counts both directions together.
        expr: |
          rate(stile_lane_received_bytes_total{kind="fabric"}[4m]) == 0
          and ignoring (lane)
            max without (lane) (rate(stile_lane_received_bytes_total{kind="fabric"}[4m])) > 100e3
          and on (lane) (
            sum without (state) (stile_lanes{kind="fabric", direction="out", state=~"down|silent|connecting"})
              > ignoring (lane) group_left
                min without (lane) (sum without (state) (stile_lanes{kind="fabric", direction="out", state=~"down|silent|connecting"}))
            and sum without (state) (stile_lanes{kind="fabric", direction="out", state=~"up|slow"}) > 0)
          unless stile_port_up == 0
          unless ignoring (direction, state) (
            stile_lanes{direction="in", state="down"} > 0
            unless ignoring (direction, state) stile_lanes{direction="out", state=~"up|slow"} > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} receives nothing, and senders find it down"

      - alert: StileLaneSlow
        # Toward most peers, or one bad port would be an alert on every node that sends to it.
        # A lane that loses packets is up or silent for moments, which must not end the alert.
        expr: |
          sum without (state, direction) (avg_over_time(stile_lanes{kind="fabric", direction="out", state="slow"}[2m]))
            > sum without (state, direction) (avg_over_time(stile_lanes{kind="fabric", direction="out", state="up"}[2m]))
          unless ignoring (lane, kind)
            rate(stile_operations_total[4m]) + rate(stile_applied_operations_total[4m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} is too slow to be of use toward most peers"

      - alert: StileOnFallback
        # The kind of the peer's lane counts: a card that a rank does not prefer may lead to its
        # peer's fabric.
        expr: |
          rate(stile_fallback_sent_bytes_total[5m])
            > 0.1 * sum without (lane, kind) (rate(stile_lane_sent_bytes_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of what {{ $labels.instance }} sends takes the fallback"

      - alert: StileLaneFlapping
        # A port that flaps goes down once for each peer that it had at the time, and for each
        # endpoint that was made meanwhile. So it must also have done so in several minutes.
        expr: |
          sum without (event, kind) (increase(stile_lane_changes_total{event="down"}[15m]))
            > ignoring (lane) group_left
              15 * clamp_min(max_over_time(stile_endpoints[15m]) + max_over_time(stile_origins[15m]), 1)
          and changes(sum without (event, kind) (stile_lane_changes_total{event="down"})[15m:1m]) > 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} goes down more than once a minute"

      - alert: StileReissuing
        expr: |
          rate(stile_reissued_bytes_total[5m]) > 0.1 * rate(stile_payload_bytes_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sends over a tenth of its payload twice"

      - alert: StileFencesSlow
        expr: |
          histogram_quantile(0.99, rate(stile_fence_wait_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One fence in a hundred on {{ $labels.instance }} waits over 250 ms"

      - alert: StileQueueDeep
        # Half of the default queue_depth.
        expr: stile_deepest_queue_operations > 65536
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An endpoint on {{ $labels.instance }} issues faster than its peer takes"

      - alert: StileDataDamaged
        # Sound hardware never does this, so once is enough, even before the first scrape.
        expr: |
          sum without (event, kind) (
            increase(stile_lane_changes_total{event="damaged"}[1h]) > 0
            or stile_lane_changes_total{event="damaged"} > 0
              unless last_over_time(stile_lane_changes_total{event="damaged"}[1h] offset 1h)
            or stile_lane_changes_total{event="damaged"} > 0
              and ignoring (lane, kind, event) changes(stile_start_time_seconds[1h]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} of {{ $labels.instance }} receives bytes that changed on their way"

      - alert: StileConnectionsRefused
        expr: increase(stile_connections_refused_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections"
