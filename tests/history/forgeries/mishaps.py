"""Forgeries of lost answers, lost lanes, a long queue and a neighbour's answers."""

from checker import failover, health, identity, memory, outcomes
from checker.history import MS

from .forger import caught_by

NEIGHBOUR = 4  # Who it says that it is.


@caught_by(memory.a_failed_handoff_is_whole_if_its_add_was_applied)
def an_add_is_applied_behind_a_put_that_was_not(f):
    """The true history has handoffs that failed and were applied, and the rule allows them."""
    failed = {(s.window.id, s.issue.number) for s in memory.applied_failures(f.history)}
    block = next(b for b in f.history.records["block"] if (b.window, b.number) in failed)
    f.set(block, found=memory.BLANK)


@caught_by(failover.work_moves_to_the_fallback)
def a_train_waits_for_the_fabric(f):
    f.idle_machine()
    fault = f.fault("silent_fabric")
    step, start_ns = next((s, at) for its, s, at, _ in failover.waits(f.history) if its is fault)
    f.set(f.history, records={**f.history.records, "fault": [fault]})
    f.set(f.history, streams={0: step.stream})
    f.set(fault, at_least=[start_ns, start_ns + 1500 * MS])
    f.set(step.done, at_ns=start_ns + 990 * MS)
    assert not any(failover.work_moves_to_the_fallback(f.history)), "it moved in time"
    f.set(step.done, at_ns=start_ns + 1010 * MS)


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def unequal_nodes_lose_the_fallback_with_the_fabric(f):
    f.idle_machine()
    fault = f.fault("unequal_fabric_outage")
    step = next(s for its, s, _, _ in failover.waits(f.history) if its is fault and s.ok)
    f.set(step.done, code="peer_failed", at_ns=fault.at_least[0] + 2200 * MS)


@caught_by(failover.a_lane_without_a_cable_is_not_called_up)
def a_receiver_misses_its_own_pulled_cable(f):
    f.idle_machine()
    look, lane = next(failover.looks_without_a_cable(f.history))
    f.set(look, lanes_up=1 << lane)


@caught_by(health.memory_does_not_grow_with_the_bytes_queued)
def every_queued_piece_takes_a_hundred_bytes(f):
    f.set(f.record("hoard"), grown_kib=f.record("hoard").queued_bytes // 65536 * 100 // 1024)


def _last_lookup(f):
    return [lookup for lookup in f.history.records["lookup"] if lookup.code == "ok"][-1]


@caught_by(identity.a_lookup_returns_what_the_peer_published)
def a_lookup_returns_the_neighbours_value(f):
    f.set(_last_lookup(f), speaker=NEIGHBOUR)


@caught_by(identity.a_lookup_fails_only_for_the_peers_own_reasons)
def a_lookup_reports_what_the_neighbour_lacks(f):
    f.set(_last_lookup(f), code="not_found")


@caught_by(identity.a_lookup_fails_only_for_the_peers_own_reasons)
def a_lookup_takes_the_neighbour_for_a_restart(f):
    f.set(_last_lookup(f), code="peer_restarted")


@caught_by(identity.a_lookup_fails_only_for_the_peers_own_reasons)
def a_lookup_gives_up_on_a_peer_that_is_there(f):
    f.idle_machine()
    lookup = _last_lookup(f)
    f.set(f.history, records={**f.history.records, "fault": [], "lookup": [lookup]})
    f.set(lookup, code="peer_failed", at_ns=lookup.since_ns + 2000 * MS)


@caught_by(identity.a_lookup_takes_two_seconds_without_a_lane_to_fail)
def a_lookup_fails_while_the_fallback_works(f):
    f.idle_machine()
    fault = f.fault("fabric_outage")
    start_ns, end_ns = fault.at_least
    life = next(life for life in f.history.lives.values() if life.node != fault.node)
    lookup = {"life": life.number, "target": fault.node, "since_ns": start_ns, "at_ns": end_ns}
    f.add_records("lookup", {**lookup, "code": "peer_failed"})


def _answered_by_the_neighbour(f, what):
    fault = f.fault("only_the_neighbour")
    step = f.step(what, lambda step: step.stream.target == fault.node)
    f.set(fault, neighbour_alone=[step.issue.at_ns - 1, step.done_ns + 1])
    return step


@caught_by(identity.a_neighbour_settles_nothing)
def the_neighbour_acknowledges_a_reset(f):
    _answered_by_the_neighbour(f, "reset")


@caught_by(identity.a_neighbour_settles_nothing)
def the_neighbour_rejects_the_peers_key(f):
    f.set(_answered_by_the_neighbour(f, "probe").done, code="bad_key")
