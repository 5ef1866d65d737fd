"""Rules about who answered."""

from .outcomes import DISCOVERY_NS, PEER_TIMEOUT_NS, failures
from .rules import Promise, rule
from .timeline import Timeline

SHORTEST_OUTAGE_NS = PEER_TIMEOUT_NS - DISCOVERY_NS


def with_only_the_neighbour(history, target, start_ns, end_ns):
    """Whether all that time nothing but another node could be reached at the target's address."""
    return any(
        fault.node == target and alone[0] < start_ns and end_ns < alone[1]
        for fault in history.records["fault"]
        if (alone := fault.neighbour_alone)
    )


@rule(Promise.IDENTITY)
def a_lookup_returns_what_the_peer_published(history):
    yield from (r for r in history.records["lookup"] if r.code == "ok" and r.speaker != r.target)


def _had_no_lane(history, timeline, lookup):
    unreachable = timeline.maybe_unreachable(history.lives[lookup.life], lookup.target)
    return unreachable.within(lookup.since_ns, lookup.at_ns) >= SHORTEST_OUTAGE_NS


@rule(Promise.IDENTITY)
def a_lookup_fails_only_for_the_peers_own_reasons(history):
    timeline = Timeline(history)
    for lookup in (lookup for lookup in history.records["lookup"] if lookup.code != "ok"):
        life, start, end = history.lives[lookup.life], lookup.since_ns, lookup.at_ns
        heirs = [heir for heir in timeline.lives_of(lookup.target) if heir.start.at_ns < end]
        outages = timeline.maybe_without_a_fabric(life.node, lookup.target)
        waited_one_out = outages.within(start, end) and end - start >= SHORTEST_OUTAGE_NS
        reasons = {
            "not_found": not heirs[-1].listening or start < heirs[-1].listening.at_ns,
            "peer_restarted": len(heirs) > 1 and start < heirs[-2].end.at_ns,
            "peer_failed": waited_one_out or _had_no_lane(history, timeline, lookup),
        }
        if not reasons.get(lookup.code):
            yield lookup


@rule(Promise.IDENTITY, timed=True)
def a_lookup_takes_two_seconds_without_a_lane_to_fail(history):
    timeline = Timeline(history)
    for lookup in history.records["lookup"]:
        if lookup.code == "peer_failed" and not _had_no_lane(history, timeline, lookup):
            yield lookup


@rule(Promise.IDENTITY)
def a_neighbour_settles_nothing(history):
    """Not a reset, which needs no key to succeed; nor anything else, by rejecting it."""
    settled = [step for step in history.finished("reset") if step.ok]
    settled += [f.step for f in failures(history) if f.cause not in ("cancelled", "peer_failed")]
    for step in settled:
        if with_only_the_neighbour(history, step.stream.target, step.issue.at_ns, step.done_ns):
            yield step
