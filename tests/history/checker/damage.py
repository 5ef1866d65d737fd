"""Rules about flipped bits. Damage excuses nothing, so every other rule holds under it too."""

import bisect
import math

from .rules import Promise, rule

# Not every flip can be counted. Some hit a handshake, or a connection that is being given up, or
# one that was hit the other way at the same time.
COUNTED_SHARE = 0.5
FEWEST_HITS = 10


def episodes(history):
    return [fault for fault in history.records["fault"] if fault.hits is not None]


def _counted(life, at_ns):
    """By the last look that the node took at its counters before then."""
    looks = bisect.bisect(life.tallies, at_ns, key=lambda tally: tally.at_ns)
    tally = life.tallies[looks - 1] if looks else None
    return (tally.damaged_connections or 0) if tally else 0


def counts(history):
    """Each episode with enough hits to go by, and what the nodes counted until the next."""
    faults = episodes(history)
    starts = [fault.at_most[0] for fault in faults]
    for fault, start, end in zip(faults, starts, [*starts[1:], math.inf]):
        if len(fault.hits) >= FEWEST_HITS:
            lives = history.lives.values()
            yield fault, sum(_counted(life, end) - _counted(life, start) for life in lives)


@rule(Promise.DAMAGE)
def damage_is_counted(history):
    for fault, counted in counts(history):
        if counted < COUNTED_SHARE * len(fault.hits):
            yield f"{fault.name} hit {len(fault.hits)} connections, and the nodes counted {counted}"


@rule(Promise.DAMAGE)
def nothing_else_is_counted_as_damage(history):
    faults = episodes(history)
    for life in history.lives.values():
        for tally in (tally for tally in life.tallies if tally.damaged_connections):
            begun = (fault for fault in faults if fault.at_most[0] < tally.at_ns)
            hit = sum(node == life.node for fault in begun for node, _ in fault.hits)
            if tally.damaged_connections > hit:
                yield f"life {life.number} had {hit} connections hit by the time of {tally}"
                break


@rule(Promise.DAMAGE)
def nothing_completes_with_a_flipped_bit(history):
    for step in history.finished("churn"):
        if step.done.flipped_in_put or step.done.flipped_in_get:
            yield step


@rule(Promise.DAMAGE)
def a_small_put_never_shows_a_flipped_bit(history):
    yield from (polls for polls in history.records["polls"] if polls.flipped_in_flags)


@rule(Promise.DAMAGE)
def a_large_put_never_shows_a_flipped_bit(history):
    yield from (polls for polls in history.records["polls"] if polls.flipped_in_pile)


@rule(Promise.DAMAGE)
def nothing_changes_outside_a_put(history):
    yield from (step for step in history.finished("churn") if step.done.changed_outside)
