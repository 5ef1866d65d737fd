"""Forgeries of what was in memory, and of what was fetched."""

from checker import linearizability, memory
from checker.linearizability import ADD, COMPARE_SWAP, SWAP, XOR

from .forger import caught_by


@caught_by(memory.a_signalled_block_is_whole)
def a_piece_is_missing_at_the_signal(f):
    f.set(f.record("block"), found=memory.BLANK)


@caught_by(memory.no_version_shows_before_the_last_is_whole)
def a_version_overtakes_the_one_before(f):
    f.set(f.record("layers"), newest=f.record("layers").then_oldest + 2)


@caught_by(memory.a_get_returns_the_version_between_its_fences)
def a_get_sees_the_overwrite_behind_it(f):
    f.set(f.step("get").done, found=f.step("get").done.found + 1)


@caught_by(memory.fenced_adds_apply_in_order)
def fenced_adds_change_places(f):
    f.set(f.step("flood", lambda s: s.issue.fenced and s.done.results).done, ascending=False)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def a_signal_completes_before_it_lands(f):
    f.set(f.step("handoff").done, seen=f.step("handoff").issue.number - 1)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def a_put_completes_before_it_lands(f):
    f.set(f.step("layer").done, seen=f.step("layer").issue.version - 1)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def one_add_of_a_flood_is_lost(f):
    f.set(f.step("flood").done, seen=f.step("flood").done.seen - 1)


@caught_by(memory.a_get_that_completes_is_in_the_callers_memory)
def a_get_completes_with_its_buffer_unfilled(f):
    f.set(f.step("probe").done, found=memory.SCRIBBLE)


@caught_by(memory.buffers_are_left_alone_after_completion)
def a_source_is_read_after_completion(f):
    f.set(f.record("block"), found=memory.SCRIBBLE)


@caught_by(memory.buffers_are_left_alone_after_completion)
def a_get_writes_after_completion(f):
    f.set(f.step("get").issue, in_buffer=7)


@caught_by(memory.completions_come_once_and_in_order)
def a_completion_comes_twice(f):
    f.add_records("stray", {"tag": 4, "expected": 5})


@caught_by(memory.each_signal_counts_once)
def a_signal_fetches_one_too_many(f):
    step = f.step("handoff", lambda s: s.done.fetched is not None)
    f.set(step.done, fetched=step.done.fetched + 1)


@caught_by(memory.every_block_that_was_read_was_sent)
def the_counter_announces_a_block_never_sent(f):
    f.set(f.record("block"), number=10**9)


@caught_by(memory.a_flood_adds_its_count)
def one_add_of_a_flood_is_doubled(f):
    f.set(f.step("flood").done, seen=f.step("flood").done.seen + 1)


@caught_by(memory.a_flood_fetches_each_value_once)
def two_adds_of_a_flood_fetch_the_same(f):
    done = f.step("flood", lambda s: s.done.results).done
    f.set(done, distinct=done.distinct - 1)


@caught_by(memory.the_targets_own_adds_are_not_lost)
def a_remote_add_overwrites_a_local_one(f):
    f.set(f.record("own_adds"), found=f.record("own_adds").made - 1)


@caught_by(linearizability.tickets_are_distinct_and_in_order)
def a_ticket_is_drawn_twice(f):
    tickets = f.word(ADD)
    f.set_result(tickets[1], tickets[0].old)


@caught_by(linearizability.tickets_are_distinct_and_in_order)
def a_later_ticket_is_drawn_first(f):
    first, *_, last = f.word(ADD)
    f.set_result(first, last.old)
    f.set_result(last, first.old)


@caught_by(linearizability.every_missing_ticket_has_an_owner)
def the_first_add_is_applied_twice(f):
    for atomic in f.word(ADD):
        f.set_result(atomic, atomic.old + atomic.operand)


@caught_by(linearizability.swaps_form_one_chain)
def a_repeated_swap_fetches_its_own_value(f):
    swap = next(a for a in f.word(SWAP, COMPARE_SWAP) if a.op == SWAP)
    f.set_result(swap, swap.operand)


@caught_by(linearizability.swaps_form_one_chain)
def a_compare_and_swap_fetches_a_stale_value(f):
    atomics = f.word(SWAP, COMPARE_SWAP)
    f.set_result([a for a in atomics if a.op == COMPARE_SWAP and a.old != a.expected][-1], 0)


@caught_by(linearizability.each_node_finds_its_bits_as_it_left_them)
def bits_change_by_themselves(f):
    xor = f.word(XOR)[0]
    f.set_result(xor, xor.old ^ (1 << 8 * xor.width_bytes) - 1)


@caught_by(memory.a_consumed_slot_stays_blank)
def a_copy_lands_in_a_consumed_slot(f):
    f.set(f.step("handoff").issue, in_slot=7)


@caught_by(memory.a_signal_behind_a_poisoned_put_never_lands)
def a_signal_follows_a_rejected_piece(f):
    f.set(f.step("handoff").issue, poison="out_of_bounds")


@caught_by(memory.a_signal_behind_a_poisoned_put_never_lands)
def the_trap_is_sprung(f):
    f.set(f.history.finished("poison")[0].done, trap=1)


@caught_by(memory.revoked_memory_is_never_touched)
def a_put_lands_after_revoke(f):
    f.set(f.record("after_revoke"), found=7)


@caught_by(memory.revoked_memory_is_never_touched)
def a_get_succeeds_after_revoke(f):
    f.set(f.step("get").window, revoked_ns=f.step("get").issue.at_ns - 1)


@caught_by(memory.nothing_lands_after_a_reset)
def an_add_lands_after_a_reset(f):
    f.set(f.record("after_reset"), later=f.record("after_reset").at_first + 1)


@caught_by(memory.poison_fails_and_changes_nothing)
def a_rejected_put_writes(f):
    f.set(f.history.finished("poison")[0].done, in_window=memory.SCRIBBLE)
