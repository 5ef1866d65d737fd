"""Rules about what was seen in memory. None of them depends on how long anything took."""

from .rules import Promise, rule

BLANK, SCRIBBLE = 0, 1
HANDOFF_KINDS = "blocks odd_blocks first_train second_train lone_blocks wide_blocks".split()


def stamp(window_id, number):
    return window_id << 32 | number


def _ok(history, *whats):
    return (step for step in history.finished(*whats) if step.ok)


def _wrong_blocks(history):
    return (b for b in history.records["block"] if b.found != stamp(b.window, b.number))


@rule(Promise.ORDER)
def a_signalled_block_is_whole(history):
    yield from _wrong_blocks(history)


@rule(Promise.ORDER)
def no_version_shows_before_the_last_is_whole(history):
    yield from (seen for seen in history.records["layers"] if seen.then_oldest < seen.newest - 1)


@rule(Promise.ORDER)
def a_get_returns_the_version_between_its_fences(history):
    for step in _ok(history, "get"):
        if step.done.found != stamp(step.window.id, step.issue.version):
            yield step


@rule(Promise.ORDER)
def fenced_adds_apply_in_order(history):
    yield from (
        s for s in history.finished("flood") if s.issue.fenced and s.done.ascending is False
    )


@rule(Promise.COMPLETION)
def what_completes_is_in_the_targets_memory(history):
    """The target may be dead by then: its memory outlives it."""
    for step in _ok(history, "handoff", "layer", "flood"):
        issue = step.issue
        due = issue.number or issue.version or issue.base + issue.count
        if step.done.seen is not None and step.done.seen < due:
            yield step


@rule(Promise.COMPLETION)
def a_get_that_completes_is_in_the_callers_memory(history):
    yield from (step for step in _ok(history, "probe") if step.done.found != BLANK)


@rule(Promise.COMPLETION)
def buffers_are_left_alone_after_completion(history):
    yield from (block for block in _wrong_blocks(history) if block.found == SCRIBBLE)
    yield from (s for s in history.finished("get", "probe") if s.issue.in_buffer != SCRIBBLE)


@rule(Promise.COMPLETION)
def completions_come_once_and_in_order(history):
    yield from history.records["stray"]
    yield from (closed for closed in history.records["closed"] if closed.unanswered)


@rule(Promise.EXACTLY_ONCE)
def each_signal_counts_once(history):
    for window in history.windows_of(*HANDOFF_KINDS):
        issued = 0
        for step in (step for step in window.steps if step.issue.number):
            if step.issue.number > issued + 1:  # It resumed from a counter that ran ahead.
                yield step
            issued = max(issued, step.issue.number)
            if step.ok and step.done.fetched not in (None, step.issue.number - 1):
                yield step


@rule(Promise.EXACTLY_ONCE)
def every_block_that_was_read_was_sent(history):
    sent = {(s.window.id, s.issue.number, s.issue.bytes) for s in history.steps["handoff"]}
    yield from (b for b in history.records["block"] if (b.window, b.number, b.bytes) not in sent)


@rule(Promise.EXACTLY_ONCE)
def a_flood_adds_its_count(history):
    """Exactly, if it succeeds; otherwise at most."""
    for window in history.windows_of("tally"):
        least = most = 0
        for step in (step for step in window.steps if step.issue.count):
            if not least <= step.issue.base <= most:
                yield f"the word should have been {least} to {most} before {step}"
            most = step.issue.base + step.issue.count
            least = most if step.ok else step.issue.base
            if step.done and step.done.seen > most:
                yield step


@rule(Promise.EXACTLY_ONCE)
def a_flood_fetches_each_value_once(history):
    for step in history.finished("flood"):
        base, done = step.issue.base, step.done
        if done.results and not (
            done.distinct == done.results
            and base <= done.lowest <= done.highest < base + step.issue.count
            and (done.results == step.issue.count or not step.ok)
        ):
            yield step


@rule(Promise.EXACTLY_ONCE)
def the_targets_own_adds_are_not_lost(history):
    yield from (adds for adds in history.records["own_adds"] if adds.found != adds.made)


@rule(Promise.NO_LATE_WRITES)
def a_consumed_slot_stays_blank(history):
    yield from (
        step for step in history.steps["handoff"] if step.issue.in_slot not in (None, BLANK)
    )


def applied_failures(history):
    """Handoffs that reported an error, though their add had been applied."""
    return [s for s in history.finished("handoff") if not s.ok and s.done.seen >= s.issue.number]


@rule(Promise.ERRORS_STICK)
def a_failed_handoff_is_whole_if_its_add_was_applied(history):
    """An error does not say that the puts were not applied. The add says that they were."""
    found = {(block.window, block.number): block.found for block in history.records["block"]}
    for step in applied_failures(history):
        block = step.window.id, step.issue.number
        unread = block not in found and step.window.life.end.intent == "killed"
        if not unread and found.get(block) != stamp(*block):
            yield f"found {found.get(block)} for {step}"


@rule(Promise.ERRORS_STICK)
def a_signal_behind_a_poisoned_put_never_lands(history):
    for window in history.windows_of(*HANDOFF_KINDS):
        poisoned = None
        for step in window.steps:
            if poisoned and step.issue.number and step.issue.number <= poisoned.issue.number:
                poisoned = None  # The stream was reset, and has resumed from the counter.
            poisoned = poisoned or (step if step.issue.poison else None)
            if poisoned and step.done and (step.done.seen or 0) >= poisoned.issue.number:
                yield f"{step} after {poisoned}"
    yield from (
        step for step in history.finished("poison", "after_error", "probe") if step.done.trap
    )


@rule(Promise.DOUBT_ENDS)
def revoked_memory_is_never_touched(history):
    for audit in history.records["after_revoke"]:
        if audit.later != audit.at_first or audit.found != SCRIBBLE:
            yield audit
    for step in _ok(history):
        if step.issue.at_ns > step.window.revoked_ns and step.issue.what != "reset":
            yield step


@rule(Promise.DOUBT_ENDS)
def nothing_lands_after_a_reset(history):
    yield from (audit for audit in history.records["after_reset"] if audit.later != audit.at_first)
    yield from (step for step in _ok(history, "glance") if step.done.fetched != step.done.seen)


@rule(Promise.BAD_INPUT)
def poison_fails_and_changes_nothing(history):
    yield from (step for step in _ok(history, "poison", "handoff", "get") if step.issue.poison)
    for step in history.finished("poison", "after_error", "probe"):
        if step.done.in_window not in (None, BLANK):
            yield step
