"""Forgeries of what flipped bits did, and of how they were counted."""

import math

from checker import damage, outcomes
from checker.timeline import Spans

from .forger import caught_by


@caught_by(damage.damage_is_counted)
def damaged_answers_are_not_counted(f):
    start = f.fault("damaged_small_answers").at_most[0]
    later = [each.at_most[0] for each in damage.episodes(f.history) if each.at_most[0] > start]
    end = min(later, default=math.inf)
    for life in f.history.lives.values():
        f.set(life, tallies=[t for t in life.tallies if not start <= t.at_ns <= end])


@caught_by(damage.nothing_else_is_counted_as_damage)
def a_race_is_taken_for_damage(f):
    first_ns = damage.episodes(f.history)[0].at_most[0]
    f.set([t for t in f.history.lives[1].tallies if t.at_ns < first_ns][-1], damaged_connections=1)


@caught_by(damage.nothing_else_is_counted_as_damage)
def more_is_counted_than_was_done(f):
    hit = sum(node == 0 for fault in damage.episodes(f.history) for node, _ in fault.hits)
    f.set(f.history.lives[1].counters, damaged_connections=hit + 1)


@caught_by(damage.nothing_completes_with_a_flipped_bit)
def a_damaged_put_is_not_sent_again(f):
    f.set(f.step("churn").done, flipped_in_put=1)


@caught_by(damage.nothing_completes_with_a_flipped_bit)
def a_damaged_get_succeeds(f):
    f.set(f.step("churn").done, flipped_in_get=1)


@caught_by(damage.a_small_put_never_shows_a_flipped_bit)
def a_flag_lands_before_it_is_verified(f):
    f.set(f.record("polls"), flipped_in_flags=1)


@caught_by(damage.a_large_put_never_shows_a_flipped_bit)
def a_piece_lands_before_it_is_verified(f):
    f.set(f.record("polls"), flipped_in_pile=1)


@caught_by(damage.nothing_changes_outside_a_put)
def a_damaged_offset_is_obeyed(f):
    f.set(f.step("churn").done, changed_outside=True)


def _step_under_damage(f):
    spans = Spans(fault.at_most for fault in damage.episodes(f.history))
    return f.step("churn", lambda step: spans.within(step.issue.at_ns, step.done_ns))


@caught_by(outcomes.nothing_fails_without_a_reason)
def a_damaged_key_is_rejected_to_the_caller(f):
    f.set(_step_under_damage(f).done, code="bad_key")


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def damage_fails_the_endpoint(f):
    f.set(_step_under_damage(f).done, code="peer_failed")
