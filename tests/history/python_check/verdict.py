"""Applies the rules, and shows that each can fail: in a control run, or on a forged record."""

from unittest import mock

from checker.history import SECOND
from checker.verdict import FAILED, PASSED, Findings, conclude, shares

from . import rules

EXAMPLES = 3
BROKEN_BY_THE_CONTROL = (
    rules.success_means_that_the_bytes_are_there,
    rules.a_signalled_block_is_whole,
    rules.memory_that_was_shut_stands_still,
    rules.nothing_lands_in_a_later_registration,
)


def _forgeries(run):
    """For each of the other rules, a record and the lie that it must catch."""
    good = [each for each in run.finished if each.finish.there]
    handoff = next(each for each in good if each.begin.what == "handoff")
    yield rules.each_signal_is_added_once, handoff.finish, {"value": handoff.begin.number + 1}
    yield rules.a_reads_buffer_is_left_alone_afterwards, handoff.begin, {"buffer_untouched": False}
    yield rules.no_node_crashes, handoff.life.end, {"status": -11}
    for _, look in rules.left_at_an_exit(run):  # Some were not cut off.
        with mock.patch.object(look, "stamps", []):
            if any(True for _ in rules.work_that_is_left_at_an_exit_arrives(run)):
                break
    yield rules.work_that_is_left_at_an_exit_arrives, look, {"stamps": []}

    # Whatever else went wrong, some transfer was far from it all.
    for plain, code in ((True, "peer_failed"), (False, "failed")):
        for each in (each for each in good if each.plain == plain):
            with mock.patch.object(each.finish, "code", code):
                unexplained = not rules.reason_for_failing(run, each)
            if unexplained:
                break
        yield rules.nothing_fails_without_a_reason, each.finish, {"code": code}

    rule = rules.nothing_reaches_a_successor_before_a_probe
    latest = max((each for each in good if not each.plain), key=lambda each: each.begin.at_ns)
    just_before = dict.fromkeys(("at_ns", "since_ns"), latest.begin.at_ns - 1)
    yield rule, run.window_of(latest).life.end, just_before

    answered = (probe for probe in run.records["probe"] if probe.answered)
    probe = next(probe for probe in answered if not rules.reason_for_failed_probe(run, probe))
    yield rules.no_probe_fails_without_a_reason, probe, {"answered": False}
    yield rules.a_probe_ends_in_time, probe, {"since_ns": probe.at_ns - 60 * SECOND}

    death = next(fault for fault in run.records["fault"] if fault.name == "very_long_death")
    for plain in (True, False):
        each = next(e for e in run.finished if e.plain == plain and e.begin.target == death.node)
        yield rules.a_call_to_an_absent_peer_ends_in_time, each.finish, {"call": death.at_most}
    yield rules.nothing_hangs, each.finish, {"call": (-60 * SECOND, 0)}
    yield rules.nothing_succeeds_on_what_was_shut_or_dead, run.window_of(handoff), {"shut_ns": 0}
    yield rules.shutting_does_not_wait_for_the_network, run.records["shut"][0], {"since_ns": 0}


def _missed_forgeries(run):
    for rule, record, lie in _forgeries(run):
        with mock.patch.multiple(record, **lie):
            if not any(True for _ in rule(run)):
                yield f"{rule.__name__} misses the forgery {lie}"


def report(history):
    """Prints the verdict and returns an exit status."""
    run = rules.Run(history)
    exercised = rules.exercised(run)
    for what, count in sorted(exercised.items()):
        print(f"{count:>10}  {what}" + ("" if count else "   NOT EXERCISED"))
    excused = max(shares(history, lambda life: life.gaps).values())
    print(f"Gaps in scheduling excused at most {excused:.1%} of a node's time.")
    found = {rule: list(rule(run)) for rule in rules.RULES}
    for rule, violations in found.items():
        print(f"{'BROKEN' if violations else 'kept':>10}  {rule.__name__}")
        for violation in violations[:EXAMPLES]:
            print(f"    ({len(violations)} in all) {violation}")
    findings = Findings(found, broken={rule for rule in found if found[rule]})
    status, why = conclude(history, findings, [what for what in exercised if not exercised[what]])
    if why:
        print(why)
    if status != PASSED:
        return status
    missed = list(_missed_forgeries(run))
    print(*missed or ["Every forgery was caught."], sep="\n")
    return FAILED if missed else PASSED


def report_control(history):
    """The clients omit fences, revoke late, and now and then take a transfer's success on trust."""
    run = rules.Run(history)
    counts = {rule.__name__: sum(1 for _ in rule(run)) for rule in BROKEN_BY_THE_CONTROL}
    for name, count in counts.items():
        print(f"{count:>10}  violations of {name}")
    crashes = list(rules.no_node_crashes(run))
    print(*crashes, sep="\n")
    return 0 if all(counts.values()) and not crashes else 1
