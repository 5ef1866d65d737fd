"""Rules about how soon a lane that has failed is noticed, and its work moved."""

from .health import congestion_ns
from .history import MS, SECOND
from .outcomes import LATENESS_NS
from .rules import Promise, rule
from .timeline import FABRIC, Timeline

SMALL = ("probe", "volley", "reset", "glance")
# Far beyond what a failover takes, and well short of an outage's 1.5 s and of the 2 s deadline.
STANDSTILL_NS = 1 * SECOND
# The kernel may keep the news of a lost carrier to itself for a second.
CARRIER_NS = 1 * SECOND


def waits(history):
    """For each loss of the whole fabric, the steps that it met, and when each was the oldest."""
    faults = [f for f in history.records["fault"] if f.lanes == FABRIC and f.at_least]
    return waits_in(history, faults)


def waits_in(history, faults):
    """Floods are left out: a long one shows no progress until its end."""
    for stream in (stream for stream in history.streams.values() if stream.kind != "tally"):
        for fault in (f for f in faults if f.node in (stream.life.node, stream.target)):
            start_ns, last_ns = fault.at_least[0], min(fault.at_least[1], stream.life.end.since_ns)
            for step in (step for step in stream.steps if step.done_ns > fault.at_least[0]):
                start_ns, end_ns = max(start_ns, step.issue.at_ns), min(step.done_ns, last_ns)
                if start_ns >= last_ns:
                    break
                yield fault, step, start_ns, end_ns
                start_ns = end_ns


@rule(Promise.NOTHING_HANGS, timed=True)
def work_moves_to_the_fallback(history):
    """A shaped fallback cannot carry everyone's blocks in that time, so small steps are timed."""
    timeline = Timeline(history)
    limit_ns = STANDSTILL_NS + congestion_ns(history)
    for fault, step, start_ns, end_ns in waits(history):
        if end_ns - start_ns > limit_ns and (step.issue.what in SMALL or not history.congested):
            reachable = ~timeline.maybe_unreachable(step.life, step.stream.target)
            reachable &= ~(timeline.expiring(step.stream) | timeline.unsure_of_a_death(step))
            if (waited_ns := reachable.within(start_ns, end_ns)) > limit_ns:
                yield f"stood still for {waited_ns // MS} ms of a {fault.name}: {step}"


def looks_without_a_cable(history):
    """The snapshots that a node took well after it had lost a lane's cable, and the lane."""
    timeline = Timeline(history)
    for fault in (fault for fault in history.records["fault"] if fault.name == "pulled_cable"):
        start_ns, end_ns = fault.at_least
        for life in timeline.lives_of(fault.node):
            running = ~timeline.held_up(life)
            for look in (look for look in life.tallies if start_ns < look.at_ns < end_ns):
                if running.within(start_ns + CARRIER_NS, look.since_ns) > LATENESS_NS:
                    yield look, fault.lanes[0]


@rule(Promise.OPERATIONS, timed=True)
def a_lane_without_a_cable_is_not_called_up(history):
    for look, lane in looks_without_a_cable(history):
        if look.lanes_up >> lane & 1:
            yield f"lane {lane} was up at {look.at_ns}"
