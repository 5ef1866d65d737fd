"""Rules about extra streams and I/O threads (protocol.md, "Streams"; threads.md).

Here a "stream" is a connection, as in those documents. Elsewhere it is one thread's endpoint.
"""

import bisect
import itertools
from collections import defaultdict

from .health import running_ns
from .history import SECOND
from .outcomes import LATENESS_NS
from .rules import Promise, rule
from .timeline import Timeline

MOST_CONNECTIONS = 16
LANES = 4
IDLE_NS = 1 * SECOND
DESCRIPTORS_PER_THREAD = 3
# The steps that can make a backlog. A poisoned put may be a little longer than a block.
BULKY = ("handoff", "layer", "get", "poison")


def sightings(history):
    """Each look that found an endpoint with extra streams: it, the look, and each lane's count."""
    for life in history.lives.values():
        for look in life.widths:
            for endpoint, _, *lanes in look.wide:
                yield history.streams[life.endpoints[endpoint]], look, lanes


def nodes_with(history, **wanted):
    return {
        history.lives[each.life].node
        for each in history.records["settings"]
        if wanted.items() <= vars(each).items()
    }


@rule(Promise.WIDTH)
def an_endpoint_has_at_most_sixteen_connections(history):
    for endpoint, look, lanes in sightings(history):
        if sum(lanes[:-1]) > MOST_CONNECTIONS:
            yield f"{endpoint} had {lanes} at {look.at_ns}"


@rule(Promise.WIDTH)
def the_fallback_has_no_extra_streams(history):
    for endpoint, look, lanes in sightings(history):
        if lanes[-1] > 1:
            yield f"{endpoint} had {lanes} at {look.at_ns}"


@rule(Promise.WIDTH)
def streams_need_a_spare_thread_at_both_ends(history):
    """Unless the origin's settings ask for them."""
    narrow, by_trial = nodes_with(history, io_threads=1), nodes_with(history, streams=0)
    for endpoint, look, lanes in sightings(history):
        if endpoint.life.node in by_trial and narrow & {endpoint.life.node, endpoint.target}:
            yield f"{endpoint} had {lanes} at {look.at_ns}"
    for life in history.lives.values():
        if life.node in narrow and life.counters and life.counters.streams_opened:
            yield f"life {life.number} has one thread, and opened {life.counters.streams_opened}"


@rule(Promise.WIDTH)
def forced_streams_open(history):
    """However busy the cores are. So a starved run may lack some hits, but not the streams."""
    awaited = {strike.origin for strike in history.records["strike"]}
    for node in awaited - {endpoint.life.node for endpoint, _, _ in sightings(history)}:
        yield f"node {node} was set to open extra streams, and none of its trains had any"


def _sightings_and_their_backlogs(history):
    """With each sighting, the last step before it that could make a backlog, if any."""
    bulky = {}
    for endpoint, look, lanes in sightings(history):
        if endpoint not in bulky:
            bulky[endpoint] = [step for step in endpoint.steps if step.issue.what in BULKY]
        issued = bisect.bisect(bulky[endpoint], look.at_ns, key=lambda step: step.issue.at_ns)
        yield endpoint, look, lanes, bulky[endpoint][issued - 1] if issued else None


@rule(Promise.WIDTH)
def streams_open_only_for_a_backlog(history):
    for endpoint, look, lanes, last in _sightings_and_their_backlogs(history):
        if not last:
            yield f"{endpoint} had {lanes} at {look.at_ns}, and never a backlog"


@rule(Promise.WIDTH, timed=True)
def streams_close_after_a_second_without_a_backlog(history):
    timeline = Timeline(history)
    for endpoint, look, lanes, last in _sightings_and_their_backlogs(history):
        if last and (done_ns := last.done_ns) < look.since_ns:
            idle_ns = running_ns(timeline.held_up(endpoint.life), done_ns, look.since_ns)
            if idle_ns > IDLE_NS + LATENESS_NS:
                yield f"{endpoint} had {lanes} at {look.at_ns}, and no backlog since {done_ns}"


@rule(Promise.WIDTH)
def streams_are_counted(history):
    """Each endpoint opened at least as many as it ever showed. The next look has the count."""
    for life in history.lives.values():
        most = defaultdict(int)
        for look, after in itertools.pairwise(life.widths):
            for endpoint, _, *lanes in look.wide:
                most[endpoint] = max(most[endpoint], sum(count - 1 for count in lanes if count))
            if after.opened < max(look.opened, sum(most.values())):
                yield f"life {life.number} had shown {dict(most)} by {after}"
                break


@rule(Promise.WIDTH)
def threads_keep_to_their_limit_and_stay(history):
    cores = min((each.cores for each in history.records["widening"]), default=0)
    for settings in history.records["settings"]:
        life, asked, started = history.lives[settings.life], settings.io_threads, 1
        for look in life.widths:
            # The default is less than the affinity's cores if a cgroup says so.
            limit_is_right = look.most_threads == asked if asked else look.most_threads <= cores
            if not (limit_is_right and started <= look.threads <= look.most_threads):
                yield f"life {life.number} asked for {asked}, had {started}, and then {look}"
                break
            started = look.threads


def rests(history):
    """For each rest and each life that ran through it, the censuses that came late enough in it."""
    timeline = Timeline(history)
    for rest, life in itertools.product(history.records["rest"], history.lives.values()):
        late = [
            census
            for census in life.censuses
            if rest.since_ns < census.at_ns < rest.at_ns
            if _quiet_ns(history, timeline, rest, census.at_ns) > IDLE_NS + LATENESS_NS
        ]
        if len(late) >= 3:
            yield rest, life, late


def _quiet_ns(history, timeline, rest, at_ns):
    lives = history.lives.values()
    return min(running_ns(timeline.held_up(life), rest.since_ns, at_ns) for life in lives)


@rule(Promise.WIDTH)
def no_socket_is_left_behind(history):
    """Some are always being dialled or closed, so one census in a rest that agrees is enough."""
    for _, life, censuses in rests(history):
        if all(census.sockets > census.shown for census in censuses):
            yield f"life {life.number} has sockets that its snapshots do not show: {censuses}"


@rule(Promise.WIDTH, timed=True)
def a_target_lets_go_of_idle_streams(history):
    """If the hang-up was lost, that takes keepalive five minutes. So no fault may come first."""
    for rest, life, censuses in rests(history):
        if is_clear_of_losses(history, rest) and all(c.most_inbound > LANES for c in censuses):
            yield f"life {life.number} kept more than a connection a lane: {censuses}"


def is_clear_of_losses(history, rest):
    return all(fault.at_most[0] > rest.at_ns for fault in history.records["fault"])


@rule(Promise.WIDTH)
def a_thread_takes_three_descriptors(history):
    for life in (life for life in history.lives.values() if life.censuses):
        # A thread that is starting may have its descriptors before it is counted, or after.
        first = life.censuses[:3]
        others = max(each.nameless - DESCRIPTORS_PER_THREAD * each.threads_before for each in first)
        for census, after in itertools.pairwise(life.censuses):
            if census.nameless > others + DESCRIPTORS_PER_THREAD * after.threads:
                yield f"life {life.number} began with {first}, and came to {census}"
                break
