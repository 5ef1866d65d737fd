"""Forgeries of streams, threads and descriptors. They need the history of a wide run."""

from checker import memory, widths
from checker.history import MS, Record

from .forger import caught_when_wide as caught_by

DECOY = 2


def _sighting(f):
    return next(widths.sightings(f.history))


def _show(f, lanes):
    _, look, _ = _sighting(f)
    f.set(look, wide=[look.wide[0][:2] + lanes])


def _narrow_life(f):
    narrow = widths.nodes_with(f.history, io_threads=1)
    return next(life for life in f.history.lives.values() if life.node in narrow)


def _widen(f, endpoint, at_ns):
    """Its node looks just once, and finds extra streams."""
    life, streams = endpoint.life, f.history.streams
    number = next(each for each, stream in life.endpoints.items() if streams[stream] is endpoint)
    look = Record({"since_ns": at_ns, "at_ns": at_ns, "wide": [[number, 0, 2, 2, 2, 0]]})
    for each in f.history.lives.values():
        f.set(each, widths=[look] if each is life else [])


@caught_by(widths.an_endpoint_has_at_most_sixteen_connections)
def an_endpoint_has_seventeen_connections(f):
    _show(f, [6, 6, 5, 0])


@caught_by(widths.the_fallback_has_no_extra_streams)
def the_fallback_has_two_streams(f):
    _show(f, [1, 1, 1, 2])


@caught_by(widths.streams_need_a_spare_thread_at_both_ends)
def streams_open_to_a_node_with_one_thread(f):
    narrow, by_trial = _narrow_life(f).node, widths.nodes_with(f.history, streams=0)
    step = f.step("handoff", lambda s: s.life.node in by_trial and s.stream.target == narrow)
    _widen(f, step.stream, step.issue.at_ns)


@caught_by(widths.streams_need_a_spare_thread_at_both_ends)
def a_node_with_one_thread_opens_a_stream(f):
    f.set(_narrow_life(f).counters, streams_opened=1)


@caught_by(widths.forced_streams_open)
def a_node_ignores_its_setting(f):
    origin = f.record("strike").origin
    for life in (life for life in f.history.lives.values() if life.node == origin):
        f.set(life, widths=[])


@caught_by(widths.streams_close_after_a_second_without_a_backlog)
def streams_outlast_their_train(f):
    f.idle_machine()
    f.set(f.history, records={**f.history.records, "fault": []})
    step = f.step("handoff")
    f.set(step.stream, steps=[step])
    _widen(f, step.stream, step.done_ns + 1310 * MS)


@caught_by(widths.streams_open_only_for_a_backlog)
def a_flood_of_adds_opens_streams(f):
    step = f.step("flood")
    _widen(f, step.stream, step.issue.at_ns)


@caught_by(widths.streams_are_counted)
def streams_open_uncounted(f):
    endpoint, _, _ = _sighting(f)
    for look in endpoint.life.widths:
        f.set(look, opened=0)


@caught_by(widths.threads_keep_to_their_limit_and_stay)
def a_node_starts_one_thread_too_many(f):
    look = f.history.lives[1].widths[-1]
    f.set(look, threads=look.most_threads + 1)


@caught_by(widths.threads_keep_to_their_limit_and_stay)
def a_node_raises_its_own_limit(f):
    f.set(_narrow_life(f).widths[-1], most_threads=2)


@caught_by(widths.threads_keep_to_their_limit_and_stay)
def a_thread_ends(f):
    *_, before, last = f.history.lives[1].widths
    f.set(last, threads=before.threads - 1)


@caught_by(widths.no_socket_is_left_behind)
def one_socket_leaks(f):
    *_, (_, _, censuses) = widths.rests(f.history)
    for census in censuses:
        f.set(census, sockets=census.shown + 1)


@caught_by(widths.a_target_lets_go_of_idle_streams)
def a_target_keeps_an_idle_stream(f):
    _, _, censuses = next(widths.rests(f.history))
    for census in censuses:
        f.set(census, most_inbound=widths.LANES + 1)


@caught_by(widths.a_thread_takes_three_descriptors)
def one_other_descriptor_leaks(f):
    census = _narrow_life(f).censuses[-2]
    f.set(census, nameless=census.nameless + 1)


@caught_by(memory.a_signalled_block_is_whole)
def a_decoy_lands_on_its_block(f):
    f.set(f.record("block"), found=DECOY)


@caught_by(memory.a_consumed_slot_stays_blank)
def a_decoy_lands_in_a_consumed_slot(f):
    f.set(f.step("handoff").issue, in_slot=DECOY)


@caught_by(memory.each_signal_counts_once)
def a_wide_trains_signal_counts_twice(f):
    step = f.step("handoff")
    f.set(step.done, fetched=step.issue.number)
