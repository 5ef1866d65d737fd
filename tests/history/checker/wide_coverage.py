"""What a run on wide nodes exercised. One whose faults struck no extra streams does not pass."""

import bisect
from collections import Counter

from . import damage, outcomes, widths
from .timeline import Spans

STRIKES = """drop_in drop_out loss refusal total_blip fabric_outage short_outage long_outage
    stopped_origin stopped_target long_stop killed_origin killed_target unseen_restart link_down
    reset_storm single_resets two_trains reset() revoke() idle trickle damaged_requests
    damaged_answers""".split()
RESTS = ("idle", "trickle")
BLOCK_PIECES = 32
KINDS = ("wide_blocks", "wide_layers")
STEPS = "handoff layer get flood probe volley reset churn".split()
RECORDS = "block layers after_revoke after_reset".split()
COUNTERS = "streams_opened reissued_operations lanes_replaced".split()


def is_in_full_flow(row):
    """Whether an endpoint has a train, and extra streams on every fabric lane."""
    _, backlog, *fabric, _ = row
    return backlog > BLOCK_PIECES and min(fabric) > 1


def is_a_hit(name, rows):
    """By the origin's last look before the strike. A rest has streams, but no backlog."""
    return bool(rows) if name in RESTS else any(map(is_in_full_flow, rows))


def hit(history, strike):
    lives = [life for life in history.lives.values() if life.node == strike.origin]
    for life in [life for life in lives if life.start.at_ns < strike.moment_ns][-1:]:
        if seen := bisect.bisect(life.widths, strike.moment_ns, key=lambda look: look.at_ns):
            return is_a_hit(strike.name, life.widths[seen - 1].wide)
    return False


def _work(history):
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in RECORDS:
        yield f"observations: {is_a}", len(history.records[is_a])
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in COUNTERS:
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)
    causes = Counter(f.cause for f in outcomes.failures(history) if f.step.stream.kind in KINDS)
    for cause in ("peer_failed", "peer_restarted", "cancelled", "bad_key"):
        yield f"first errors of trains: {cause}", causes[cause]
    yield "connections reset", sum(fault.connections or 0 for fault in history.records["fault"])
    yield "connections hit by flips", sum(len(fault.hits) for fault in damage.episodes(history))
    narrow = widths.nodes_with(history, io_threads=1)
    by_trial = widths.nodes_with(history, streams=0)
    good = [step for step in history.steps["handoff"] if step.ok]
    yield "handoffs from the node with one thread", sum(s.life.node in narrow for s in good)
    yield "handoffs to it from a node that goes by trial", sum(
        s.life.node in by_trial and s.stream.target in narrow for s in good
    )


def _widths(history):
    strikes = Counter(s.name for s in history.records["strike"] if hit(history, s))
    for name in STRIKES:
        yield f"trains with extra streams struck: {name}", strikes[name]
    sightings = list(widths.sightings(history))
    yield "most connections of one endpoint", max((sum(n) for _, _, n in sightings), default=0)
    yield "most I/O threads of one node", max(
        (life.widths[-1].threads for life in history.lives.values() if life.widths), default=0
    )
    moments = {}
    for endpoint, look, _ in sightings:
        moments.setdefault(endpoint, []).append((look.since_ns, look.at_ns))
    spans = {endpoint: Spans(each) for endpoint, each in moments.items()}
    wide = [
        step
        for endpoint in spans
        for step in endpoint.steps
        if step.ok and spans[endpoint].within(step.issue.at_ns, step.done_ns)
    ]
    for what in ("handoff", "layer", "get"):
        count = sum(step.issue.what == what for step in wide)
        yield f"steps that succeeded with extra streams: {what}", count
    released = sum(bool(step.done.releases) for step in wide)
    yield "of those, with a release in place of a fence", released
    rests = [rest for rest, _, _ in widths.rests(history)]
    yield "censuses of a node at rest", len(rests)
    if not history.untimed:  # There is one such rest, and a busy spell may take it all.
        clear = sum(widths.is_clear_of_losses(history, rest) for rest in rests)
        yield "of those, when no hang-up can have been lost", clear


def measure(history):
    return dict(item for part in (_work, _widths) for item in part(history))
