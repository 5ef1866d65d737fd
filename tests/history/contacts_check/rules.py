"""The rules of checker/ on promise 6, with its limits, for one episode of first contacts."""

import functools
import itertools
import operator
from collections.abc import Callable, Iterator
from typing import Any

from checker.failover import STANDSTILL_NS
from checker.health import CONGESTION_NS
from checker.history import MS
from checker.outcomes import CLOCK_ERROR_NS, DISCOVERY_NS, OVERDUE_NS, PEER_TIMEOUT_NS
from checker.timeline import LANES, Spans
from driver.network import PORT

Event = dict[str, Any]
Rule = Callable[[list[Event]], Iterator[str]]

# Four round trips, each of which is 50 ms late.
LATE_CONTACT_NS = 200 * MS
# What was on its way when an outage began may still be answered: a trip through the queue.
IN_FLIGHT_NS = 200 * MS


def of(events: list[Event], is_a: str) -> list[Event]:
    return [event for event in events if event["is_a"] == is_a]


def gaps(events: list[Event]) -> Spans:
    return Spans((gap["since_ns"], gap["at_ns"]) for gap in of(events, "gap"))


def without_a_lane(events: list[Event], contact: Event, certainty: str) -> Spans:
    faults = [fault for fault in of(events, "fault") if contact["rank"] in fault["ranks"]]
    each = (Spans(fault[certainty] for fault in faults if lane in fault["lanes"]) for lane in LANES)
    return functools.reduce(operator.and_, each)


def span(contact: Event) -> tuple[int, int]:
    return contact["since_ns"], contact["at_ns"]


def congestion_ns(events: list[Event], contact: Event) -> int:
    """Behind a queue, a handshake alone takes four slow round trips."""
    queued = Spans(queue["span"] for queue in of(events, "queue"))
    return CONGESTION_NS if queued.within(*span(contact)) else 0


def nothing_fails_without_a_reason(events: list[Event]) -> Iterator[str]:
    for contact in of(events, "contact"):
        if contact["code"] not in ("ok", "PeerFailed"):
            yield str(contact)


def each_add_fetches_its_own_value(events: list[Event]) -> Iterator[str]:
    seen = set()
    for contact in (each for each in of(events, "contact") if each["code"] == "ok"):
        if (contact["rank"], contact["value"]) in seen:
            yield str(contact)
        seen.add((contact["rank"], contact["value"]))


def peer_failed_takes_two_seconds_without_a_lane(events: list[Event]) -> Iterator[str]:
    for contact in (each for each in of(events, "contact") if each["code"] == "PeerFailed"):
        start, end = span(contact)
        lost_ns = (without_a_lane(events, contact, "at_most") | gaps(events)).within(start, end)
        if end - start < PEER_TIMEOUT_NS - CLOCK_ERROR_NS:
            yield f"failed after {(end - start) // MS} ms: {contact}"
        elif lost_ns < PEER_TIMEOUT_NS - DISCOVERY_NS - congestion_ns(events, contact):
            yield f"failed after {lost_ns // MS} ms with no lane: {contact}"


def answers_ns(events: list[Event], contact: Event, start: int, end: int) -> list[int]:
    """As in checker/. Only an old endpoint can still be owed bytes from before its work began."""
    if contact["is_first"]:
        return []
    port = PORT + contact["rank"]
    times = (each["at_ns"] for each in of(events, "answer") if each["port"] == port)
    return sorted(at_ns for at_ns in times if start < at_ns < end)


def two_seconds_without_a_lane_end_every_operation(events: list[Event]) -> Iterator[str]:
    for contact in of(events, "contact"):
        for start, end in without_a_lane(events, contact, "at_least").clip(*span(contact)):
            start += IN_FLIGHT_NS if start > contact["since_ns"] else 0
            moments = [start, *answers_ns(events, contact, start, end), end]
            for silence in itertools.pairwise(moments):
                if (waited_ns := (~gaps(events)).within(*silence)) > OVERDUE_NS:
                    yield f"waited {waited_ns // MS} ms with no lane: {contact}"


def work_moves_to_a_lane_that_works(events: list[Event]) -> Iterator[str]:
    """From the start of the last fault that it met, as in checker/failover.py."""
    for contact in of(events, "contact"):
        start, end = span(contact)
        struck = (f["at_most"][0] for f in of(events, "fault") if contact["rank"] in f["ranks"])
        start = max([start, *(at_ns for at_ns in struck if at_ns < end)])
        could_move = ~(without_a_lane(events, contact, "at_most") | gaps(events))
        waited_ns = could_move.within(start, end)
        if waited_ns > STANDSTILL_NS + congestion_ns(events, contact):
            yield f"stood still for {waited_ns // MS} ms beside a lane: {contact}"


def late_peers(events: list[Event]) -> int:
    """Those that had been late by the time of the last fault."""
    struck_ns = max(fault["at_most"][0] for fault in of(events, "fault"))
    return len(
        {
            contact["rank"]
            for contact in of(events, "contact")
            if contact["code"] == "ok"
            and contact["since_ns"] + LATE_CONTACT_NS < contact["at_ns"] < struck_ns
        }
    )


def _forge(code: str, shift_ns: int = 0) -> Callable[[list[Event]], list[Event]]:
    def forge(events: list[Event]) -> list[Event]:
        real = next(each for each in of(events, "contact") if each["code"] == "ok")
        forged = {**real, "code": code, "at_ns": real["at_ns"] + shift_ns}
        return [real, forged]

    return forge


def _forge_a_late_failure(events: list[Event]) -> list[Event]:
    stop = next(fault for fault in of(events, "fault") if fault["name"] == "stop")
    since_ns = stop["at_least"][0]
    rank, overdue_ns = stop["ranks"][0], since_ns + OVERDUE_NS + MS
    # It comes too late to excuse the silence before it.
    answer = {"is_a": "answer", "port": PORT + rank, "at_ns": overdue_ns}
    times = {"since_ns": since_ns, "at_ns": overdue_ns + MS, "is_first": False}
    return [stop, answer, {"is_a": "contact", "rank": rank, "code": "PeerFailed", **times}]


# For each rule, a history that it must object to, made from an episode that has stopped peers.
FORGERIES: dict[Rule, Callable[[list[Event]], list[Event]]] = {
    nothing_fails_without_a_reason: _forge("BadKey"),
    each_add_fetches_its_own_value: _forge("ok"),
    peer_failed_takes_two_seconds_without_a_lane: _forge("PeerFailed", PEER_TIMEOUT_NS),
    two_seconds_without_a_lane_end_every_operation: _forge_a_late_failure,
    work_moves_to_a_lane_that_works: _forge("ok", PEER_TIMEOUT_NS),
}
