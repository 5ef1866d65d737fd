"""Rules for the words that every node contends for (see client/contention.cpp).

Results give away the order of application, so nothing has to be searched for. An atomic without a
result may have been applied once, at any time from its issue until its stream's next good reset.
"""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from .history import Step
from .rules import Promise, rule

ADD, SWAP, COMPARE_SWAP, AND, OR, XOR = range(6)


@dataclass(eq=False, slots=True)
class Atomic:
    step: Step
    op: int
    width_bytes: int
    operand: int
    expected: int
    old: int  # None if it has no result.
    start_ns: int
    end_ns: float


def _doubt_ends_ns(step):
    later = step.stream.steps[step.issue.step :] if step.stream else []
    return next((s.done_ns for s in later if s.issue.what == "reset" and s.ok), math.inf)


def words(history, *ops):
    """For each word that these operations are used on, all of its atomics."""
    for window in history.windows_of("contention"):
        by_offset = defaultdict(list)
        for step in window.steps:
            values = step.done and step.done.values or []
            for index, (offset, width, op, operand, expected) in enumerate(
                step.issue.atomics or []
            ):
                if op in ops:
                    old = values[index] if index < len(values) else None
                    end_ns = _doubt_ends_ns(step) if old is None else step.done_ns
                    operand %= 1 << 8 * width
                    by_offset[offset].append(
                        Atomic(step, op, width, operand, expected, old, step.issue.at_ns, end_ns)
                    )
        yield from by_offset.values()


def _against_the_clock(order):
    """Each item of `order` holds atomics that were applied before those of the next."""
    latest = None
    for group in order:
        yield from (
            f"{a} precedes {latest}" for a in group if latest and a.end_ns < latest.start_ns
        )
        latest = max([*group, latest] if latest else group, key=lambda a: a.start_ns, default=None)


@rule(Promise.EXACTLY_ONCE)
def tickets_are_distinct_and_in_order(history):
    for atomics in words(history, ADD):
        drawn = sorted((a for a in atomics if a.old is not None), key=lambda a: a.old)
        yield from (a for a in drawn if a.old % a.operand)
        yield from (f"{a} and {b}" for a, b in itertools.pairwise(drawn) if a.old == b.old)
        yield from _against_the_clock([a] for a in drawn)


@rule(Promise.EXACTLY_ONCE)
def every_missing_ticket_has_an_owner(history):
    """Each must be matched with its own atomic in doubt at that time; earliest deadline first."""
    for atomics in words(history, ADD):
        drawn = sorted((a for a in atomics if a.old is not None), key=lambda a: a.old)
        in_doubt = sorted((a for a in atomics if a.old is None), key=lambda a: a.end_ns)
        expected, since_ns = 0, 0
        for atomic in drawn:
            ticket = atomic.old // atomic.operand
            for missing in range(expected, ticket):
                owners = (
                    a for a in in_doubt if a.start_ns <= atomic.end_ns and a.end_ns >= since_ns
                )
                if not (owner := next(owners, None)):
                    yield f"nobody can have drawn ticket {missing}, before {atomic}"
                    break
                in_doubt.remove(owner)
            expected, since_ns = ticket + 1, max(since_ns, atomic.start_ns)


def _stored(atomic):
    return atomic.old is not None and (atomic.op == SWAP or atomic.old == atomic.expected)


def _broken_links(atomics):
    writers = {a.operand: a for a in atomics if _stored(a) or a.old is None}
    replaced = {}
    for atomic in atomics:
        if atomic.old and (
            atomic.old not in writers or writers[atomic.old].start_ns > atomic.end_ns
        ):
            yield f"nobody had stored what this fetched: {atomic}"
        if _stored(atomic) and replaced.setdefault(atomic.old, atomic) is not atomic:
            yield f"both replaced the same value: {atomic} and {replaced[atomic.old]}"


def _stretches(atomics):
    """Follows the chain from its start, and from each value stored by an atomic in doubt."""
    replacers = {a.old: a for a in atomics if _stored(a)}
    readers = defaultdict(list)
    for atomic in atomics:
        if atomic.old is not None and not _stored(atomic):
            readers[atomic.old].append(atomic)
    for value in [0, *(a.operand for a in atomics if a.old is None)]:
        order = [readers.pop(value, [])]
        while replacer := replacers.pop(value, None):
            value = replacer.operand
            order += [[replacer], readers.pop(value, [])]
        if any(order):
            yield order


@rule(Promise.EXACTLY_ONCE)
def swaps_form_one_chain(history):
    for atomics in words(history, SWAP, COMPARE_SWAP):
        yield from _broken_links(atomics)
        reached, extents = set(), []
        for order in _stretches(atomics):
            yield from _against_the_clock(order)
            members = [atomic for group in order for atomic in group]
            reached.update(members)
            extents.append((min(a.end_ns for a in members), max(a.start_ns for a in members)))
        yield from (
            f"off the chain: {a}" for a in atomics if a.old is not None and a not in reached
        )
        for one, other in itertools.combinations(extents, 2):
            if one[0] < other[1] and other[0] < one[1]:
                yield f"the word had two histories at once, in {one} and {other}"


@rule(Promise.EXACTLY_ONCE)
def each_node_finds_its_bits_as_it_left_them(history):
    for atomics in words(history, AND, OR, XOR):
        possible = defaultdict(lambda: {0})
        for atomic in atomics:
            node, bits = atomic.step.life.node, atomic.width_bytes * 2
            field = ((1 << bits) - 1) << bits * node
            if atomic.old is not None:
                if atomic.old & field not in possible[node]:
                    yield f"expected one of {possible[node]} in {field:#x}: {atomic}"
                possible[node] = {atomic.old & field}
            apply = {AND: int.__and__, OR: int.__or__, XOR: int.__xor__}[atomic.op]
            after = {apply(value, atomic.operand) & field for value in possible[node]}
            possible[node] = after if atomic.old is not None else after | possible[node]
