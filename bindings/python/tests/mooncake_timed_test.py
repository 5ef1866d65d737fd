"""How long the Mooncake engine takes over a peer that has gone, by the real clock."""

import contextlib
import http.client
import logging
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import stile
from engines import (
    PAGE,
    SHORT_LEASE_S,
    SIZE,
    Brief,
    BriefNear,
    BriefSuccessor,
    BriefWatched,
    Far,
    HalfRelay,
    Near,
    Patient,
    Relay,
    no_new_threads,
)
from stile import Fault
from support import MIB, eventually, private_host, run_program

VERDICT_S = 2
LATENESS_S = 0.4


@pytest.fixture(autouse=True)
def quiet():
    logging.disable()
    yield
    logging.disable(logging.NOTSET)


def descriptors():
    return len(os.listdir("/proc/self/fd"))


def timed(call, *arguments):
    began = time.monotonic()
    return call(*arguments), time.monotonic() - began


def leave_batches_to_repeat(near, far):
    """As a peer does that ends in good order: it refuses one, and has gone before the repeats."""
    far.register(0, MIB).register(MIB, SIZE - MIB)
    assert near.engine.send_probe(far.name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    batch_ids = [near.submit(far, 0, MIB)] + [near.submit(far, MIB, SIZE - MIB) for _ in range(20)]
    far.unregister(0)
    near.node.clear_faults()
    eventually(lambda: near.node.snapshot().counters["errors"])
    far.process.kill()
    return batch_ids


def test_a_dead_peer_gives_its_verdict_in_two_seconds_also_when_it_is_looked_for(near, spawn):
    far = Far(spawn, private_host()).register()
    assert near.write(far) == 0
    far.process.kill()
    for _ in range(2):
        code, took_s = timed(near.write, far)
        assert code == -1 and took_s < VERDICT_S + LATENESS_S


def test_a_short_pause_neither_fails_a_sound_transfer_nor_lets_a_bad_one_by(near, far):
    assert near.write(far.register(0, PAGE).register(PAGE, PAGE), 0, 2 * PAGE) == 0
    far.unregister(0)
    far.register(0, PAGE).process.freeze()
    threading.Timer(0.8, far.process.thaw).start()
    assert near.write(far) == 0

    before = far.read(0, 2 * PAGE)
    near.pool[:] = 7
    far.unregister(PAGE)
    far.process.freeze()
    threading.Timer(0.8, far.process.thaw).start()
    assert near.write(far, 0, 2 * PAGE) == -1
    assert far.read(0, 2 * PAGE) == before


def test_no_thread_waits_longer_for_a_dead_peer_because_others_keep_trying(near, spawn):
    far = Far(spawn, private_host()).register()
    assert near.write(far) == 0
    far.process.kill()
    with ThreadPoolExecutor(64) as threads:
        calls = list(threads.map(lambda _: timed(near.write, far), range(3 * 64)))
    assert {code for code, _ in calls} == {-1}
    assert max(took_s for _, took_s in calls) < 2 * VERDICT_S


def test_batches_that_wait_to_be_repeated_share_one_verdict(near, spawn):
    far = Far(spawn, private_host())
    batch_ids = leave_batches_to_repeat(near, far)
    code, took_s = timed(near.status, *batch_ids)
    assert code == -1 and took_s < VERDICT_S + LATENESS_S


def test_the_batches_of_a_process_that_has_gone_do_not_hold_up_its_successor(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    old = Far(spawn, name, etcd)
    old.name = name
    batch_ids = leave_batches_to_repeat(near, old)
    new = Far(spawn, name, etcd)
    new.name = name
    assert near.engine.send_probe(name) == 0
    with ThreadPoolExecutor(1) as thread:
        status = thread.submit(near.status, *batch_ids)
        for offset in range(0, 20 * PAGE, PAGE):
            code, took_s = timed(near.write, new.register(offset, PAGE), offset)
            assert code == 0 and took_s < VERDICT_S / 2
        assert status.result() == -1


def test_a_search_for_a_process_that_has_gone_fails_no_transfer_to_its_successor(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    Far(spawn, name, etcd).process.kill()
    found = threading.Event()

    def keep_probing():
        while not found.is_set():
            near.engine.send_probe(name)

    with ThreadPoolExecutor(1) as thread:
        thread.submit(keep_probing)
        try:
            new = Far(spawn, name, etcd).register()
            new.name = name
            assert near.write(new) == 0
        finally:
            found.set()


def test_no_transfer_to_a_known_peer_waits_out_an_etcd_that_hangs(spawn, etcd_server):
    near, name = Near("127.0.0.1", etcd_server.address), private_host()
    far = Far(spawn, name, etcd_server.address).register()
    far.name = name
    assert near.write(far) == 0
    far.process.freeze()
    assert near.write(far) == -1
    far.process.thaw()
    etcd_server.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(4) as threads:
        calls = list(threads.map(lambda _: timed(near.write, far), range(4)))
    etcd_server.process.send_signal(signal.SIGCONT)
    assert all(code == 0 and took_s < VERDICT_S / 2 for code, took_s in calls)


def test_while_etcd_hangs_for_both_ends_no_transfer_waits_for_it(spawn, etcd_server):
    near, name = Near("127.0.0.1", etcd_server.address), private_host()
    far = Far(spawn, name, etcd_server.address).register()
    far.name = name
    assert near.write(far) == 0
    etcd_server.process.send_signal(signal.SIGSTOP)
    calls, end = [], time.monotonic() + 4 * VERDICT_S
    while time.monotonic() < end:
        calls.append(timed(near.write, far))
    etcd_server.process.send_signal(signal.SIGCONT)
    assert {code for code, _ in calls} == {0}
    assert max(took_s for _, took_s in calls) < LATENESS_S


def test_one_member_of_etcd_that_hangs_does_not_keep_a_sender_with_an_ousted_peer(spawn, etcd):
    with Relay(etcd) as member, Relay(etcd) as its_way:
        near, name = BriefNear("127.0.0.1", f"{member.address},{etcd}"), private_host()
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        member.cut()
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_a_dead_peers_verdict_does_not_wait_for_each_member_of_a_silent_etcd(spawn, etcd):
    with Relay(etcd) as members:
        near, name = Near("127.0.0.1", ",".join([members.address] * 3)), private_host()
        far = Far(spawn, name, etcd).register()
        far.name = name
        assert near.write(far) == 0
        far.process.kill()
        members.cut()
        for call in (lambda: near.write(far),) * 2 + (lambda: near.engine.send_probe(name),):
            code, took_s = timed(call)
            assert code == -1 and took_s < 2 * VERDICT_S


def test_members_of_etcd_that_hang_fail_no_transfer_to_a_successor(spawn, etcd):
    with Relay(etcd) as hung:
        near, name = Near("127.0.0.1", f"{hung.address},{hung.address},{etcd}"), private_host()
        old = Far(spawn, name, etcd).register()
        old.name = name
        assert near.write(old) == 0
        old.process.kill()
        new = Far(spawn, name, etcd).register()
        new.name = name
        hung.cut()
        assert near.engine.send_probe(name) == 0
        assert near.write(new) == 0


def test_an_exit_handlers_transfers_do_not_each_wait_for_an_etcd_that_hangs(spawn, etcd_server):
    name = private_host()
    far = Far(spawn, name, etcd_server.address).register()
    output = run_program(
        f"""
        import atexit, os, signal, time
        from stile.mooncake import TransferEngine
        engine = TransferEngine()
        engine.initialize("127.0.0.1", "{etcd_server.address}", "tcp", "")
        one = "{name}", engine.allocate_managed_buffer(8), {far.base}, 8
        assert engine.transfer_sync_write(*one) == 0
        os.kill({etcd_server.process.pid}, signal.SIGSTOP)
        time.sleep({VERDICT_S})  # By then the peer cannot be sure of its name.

        @atexit.register
        def write():
            began = time.monotonic()
            assert not any(engine.transfer_sync_write(*one) for _ in range(3))
            print(time.monotonic() - began)
        """
    )
    etcd_server.process.send_signal(signal.SIGCONT)
    assert float(output) < VERDICT_S / 2


def test_with_no_thread_to_be_had_a_slow_member_of_etcd_is_heard_however_many_there_are(spawn, etcd):
    name = private_host()
    Far(spawn, name, etcd)
    with Relay(etcd, delay_s=0.04) as slow:
        near = Near("127.0.0.1", ",".join([slow.address] * 9))
        assert near.engine.send_probe("127.0.0.1") == 0  # Itself. So it has its other threads.
        with no_new_threads():
            assert near.engine.send_probe(name) == 0


def test_a_distant_etcd_fails_no_first_transfer(spawn, etcd):
    with Relay(etcd, delay_s=0.065) as distant:
        near, name = Near("127.0.0.1", distant.address), private_host()
        far = Far(spawn, name, etcd).register()
        far.name = name
        assert near.write(far) == 0


@pytest.mark.parametrize("members", [1, 3, 5])
def test_nor_does_one_whose_members_all_answer_just_in_time(spawn, etcd, members):
    with Relay(etcd) as slow:
        near, name = Near("127.0.0.1", ",".join([slow.address] * members)), private_host()
        far = Far(spawn, name, etcd).register()
        far.name = name
        slow.delay(0.7)
        assert near.write(far) == 0


def test_a_name_that_was_never_reached_does_not_wait_for_each_member_of_a_silent_etcd(etcd):
    with Relay(etcd) as members:
        near = Near("127.0.0.1", ",".join([members.address] * 3))
        members.cut()
        code, took_s = timed(near.engine.send_probe, "anybody")
        assert code == -1 and took_s < 2 * VERDICT_S


def test_nor_for_those_that_are_silent_while_another_answers(spawn, etcd):
    name = private_host()
    Far(spawn, name, etcd)
    with Relay(etcd) as hung:
        near = Near("127.0.0.1", f"{hung.address},{hung.address},{etcd}")
        hung.cut()
        code, took_s = timed(near.engine.send_probe, name)
        assert code == 0 and took_s < VERDICT_S


def test_a_backup_of_etcd_with_its_predecessor_fails_no_transfer_to_a_peer(spawn, etcd_server):
    etcd = etcd_server.address
    near, predecessor = Near("127.0.0.1", etcd), Far(spawn, name := private_host(), etcd)
    backup = etcd_server.back_up()
    predecessor.process.kill()
    with Relay(etcd) as its_way, ThreadPoolExecutor(1) as thread:
        peer = Far(spawn, name, its_way.address).register()
        peer.name = name
        assert near.write(peer) == 0
        its_way.refuse()  # So that the sender is the first to ask etcd.
        etcd_server.restore(backup)
        time.sleep(VERDICT_S)  # It has found the predecessor there, and the peer is unsure.
        code = thread.submit(near.write, peer)
        time.sleep(0.1)
        its_way.refuse(False)
        assert code.result() == near.write(peer) == 0


@pytest.mark.parametrize("outage", ["refuses", "hangs"])
def test_a_peer_that_was_replaced_before_an_outage_of_etcd_gets_nothing(spawn, etcd_server, outage):
    etcd, name = etcd_server.address, private_host()
    near = BriefNear("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        etcd_server.process.send_signal(signal.SIGKILL if outage == "refuses" else signal.SIGSTOP)
        old.process.thaw()
        for call in (lambda: near.write(old), lambda: near.engine.send_probe(name)):
            code, took_s = timed(call)
            assert code == -1 and took_s < 2 * VERDICT_S
        assert old.read(0, PAGE) == bytes(PAGE)


def test_nor_does_one_whose_last_renewal_failed_half_way(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    near = BriefNear("127.0.0.1", etcd)
    with HalfRelay(etcd) as its_way:
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        its_way.armed = True
        old.process.freeze()
        time.sleep(2.1)  # Two renewals, so the next one also reads the entry.
        old.process.thaw()
        assert its_way.has_refused.wait(10)
        time.sleep(0.2)
        old.process.freeze()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        etcd_server.stop()
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


@pytest.mark.parametrize("answer_s", [0.35, 0.8])
def test_nor_if_etcd_was_answering_the_sender_slowly(spawn, etcd_server, answer_s):
    etcd, name = etcd_server.address, private_host()
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near = BriefNear("127.0.0.1", our_way.address)
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        our_way.delay(answer_s / 2)
        time.sleep(2)
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        time.sleep(4)  # A slow renewal, and the wait before it.
        etcd_server.stop()
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_nor_while_it_still_is_though_a_sound_peer_is_served(spawn, etcd):
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near, name = Near("127.0.0.1", our_way.address), private_host()
        old = Far(spawn, name, its_way.address).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        our_way.delay(0.4)
        its_way.cut()
        end = time.monotonic() + 2 * VERDICT_S  # Its lease is then unrenewed, but has not run out.
        while time.monotonic() < end:
            assert near.write(old, PAGE) == 0
        old.process.freeze()
        Far(spawn, name, etcd, kind=Patient)
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_nor_if_a_slow_etcd_fails_as_soon_as_the_successor_has_started(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near = BriefNear("127.0.0.1", our_way.address)
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        our_way.delay(0.3)
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        etcd_server.stop()
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_nor_if_the_sender_has_lost_its_own_name(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near = BriefNear("127.0.0.1", our_way.address)
        our_way.refuse()
        eventually(lambda: not stile.Registry([etcd]).list())
        near.node.inject(Fault.DROP)  # A holder that answers keeps its name.
        Far(spawn, "127.0.0.1", etcd, kind=Brief)
        near.node.clear_faults()
        our_way.refuse(False)
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        etcd_server.stop()
        old.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_nor_if_its_clock_has_stood_still(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    near = BriefWatched("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        old = Far(spawn, name, its_way.address, kind=Brief).register()
        old.name = name
        assert near.write(old, PAGE) == 0
        old.process.freeze()
        its_way.cut()
        Far(spawn, name, etcd, kind=BriefSuccessor)
        etcd_server.stop()
        old.process.thaw()

        def hear_a_stopped_clock(_key, answer):
            if len(answer) == 40:  # The edition, the standing, and both clocks.
                answer[24:32] = answer[8:16]  # The standing begins with the last renewal's time.

        with near.standing_in(after_answer=hear_a_stopped_clock):
            assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_a_peer_that_was_in_use_without_etcd_stays_so_through_an_outage(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    near = Near("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        its_way.cut()
        end = time.monotonic() + 3 * VERDICT_S
        while time.monotonic() < end:
            assert near.write(far) == 0
        etcd_server.stop()
        assert near.write(far) == near.engine.send_probe(name) == 0


def test_nor_is_it_kept_waiting_as_etcd_returns(spawn, etcd):
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near, name = Near("127.0.0.1", our_way.address), private_host()
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        assert near.write(far) == 0
        its_way.refuse()
        for refuses, seconds in ((True, 6), (False, 2)):
            our_way.refuse(refuses)
            end = time.monotonic() + seconds
            while (began_at := time.monotonic()) < end:
                assert near.write(far) == 0
                assert time.monotonic() - began_at < VERDICT_S


def test_nor_is_a_peer_doubted_because_it_has_missed_a_brief_return_of_etcd(spawn, etcd):
    with Relay(etcd) as our_way, Relay(etcd) as its_way:
        near, name = Near("127.0.0.1", our_way.address), private_host()
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        assert near.write(far) == 0
        its_way.cut()
        for refuses, seconds in ((True, 4), (False, 2), (True, 0)):
            our_way.refuse(refuses)
            time.sleep(seconds)
        assert near.write(far) == 0


def test_nor_because_it_has_renewed_its_lease_in_an_etcd_that_was_full(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    near, far = Near("127.0.0.1", etcd), Far(spawn, name, etcd).register()
    far.name = name
    assert near.write(far) == 0
    with contextlib.closing(http.client.HTTPConnection(etcd)) as by_hand:
        by_hand.request("POST", "/v3/maintenance/alarm", '{"action":"ACTIVATE","alarm":"NOSPACE"}')
        assert by_hand.getresponse().status == 200
    far.process.freeze()
    time.sleep(2.1)  # Two renewals, so it is unsure.
    far.process.thaw()
    time.sleep(4)
    etcd_server.stop()
    assert near.write(far) == 0


def test_nor_because_etcd_was_answering_it_slowly(spawn, etcd_server):
    etcd, name = etcd_server.address, private_host()
    near = Near("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        assert near.write(far) == 0
        its_way.delay(0.2)
        time.sleep(Near.lease_s + 1)
        its_way.cut()
        etcd_server.stop()
        assert near.write(far) == 0


def test_nor_if_its_answers_are_slow_but_several_fit_in_the_lease(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    with Relay(etcd) as its_way:
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        assert near.write(far) == 0
        its_way.delay(0.6)
        time.sleep(Near.lease_s + 3)
        assert near.write(far) == 0


class Refused(Exception):
    """A transfer to a sound peer has failed."""


@pytest.mark.xfail(strict=True, raises=Refused, reason="a restore could fit between two answers")
def test_nor_if_each_answer_takes_longer_than_the_time_between_renewals(spawn, etcd):
    near, name = BriefNear("127.0.0.1", etcd), private_host()
    with Relay(etcd) as its_way:
        far = Far(spawn, name, its_way.address, kind=Brief).register()
        far.name = name
        assert near.write(far) == 0
        its_way.delay(0.7)
        time.sleep(2 * SHORT_LEASE_S)
        if near.write(far) != 0:
            raise Refused


def test_transfers_fail_once_an_outage_outlasts_the_lease_and_work_when_it_ends(spawn, etcd_server):
    near, name = BriefNear("127.0.0.1", etcd_server.address), private_host()
    far = Far(spawn, name, etcd_server.address, kind=Brief).register()
    far.name = name
    assert near.write(far, PAGE) == 0
    etcd_server.stop()
    time.sleep(SHORT_LEASE_S)
    code, took_s = timed(near.write, far)
    assert code == -1 and took_s < VERDICT_S
    assert far.read(0, PAGE) == bytes(PAGE)
    etcd_server.start()
    assert near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


def test_a_peer_that_was_paused_until_its_name_expired_is_waited_for(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    far = Far(spawn, name, etcd).register()
    far.name = name
    assert near.write(far, PAGE) == 0
    far.process.freeze()
    eventually(lambda: time.sleep(0.1) or far.name not in stile.Registry([etcd]).list())
    threading.Timer(0.2, far.process.thaw).start()
    assert near.engine.send_probe(far.name) == near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


def test_a_first_write_works_though_the_name_of_a_peer_that_is_cut_off_is_about_to_expire(
    spawn, etcd
):
    near, name = Near("127.0.0.1", etcd), private_host()
    with Relay(etcd) as its_way:
        far = Far(spawn, name, its_way.address).register()
        far.name = name
        its_way.cut()
        time.sleep(8.7)  # A lease lasts ten seconds, and was renewed in the last one.
        assert near.write(far) == 0
        assert far.read(0, PAGE) == near.read(0, PAGE)


def test_threads_that_ask_a_stalled_etcd_for_one_name_share_their_requests(etcd_server):
    near = Near("127.0.0.1", ",".join([etcd_server.address] * 3))
    most = before = descriptors()
    etcd_server.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(64) as threads:
        probes = [threads.submit(near.engine.send_probe, "anybody") for _ in range(64)]
        while not all(probe.done() for probe in probes):
            most = max(most, descriptors())
            time.sleep(0.02)
    assert {probe.result() for probe in probes} == {-1}
    assert most - before < 200


def test_a_registry_keeps_few_connections_after_a_burst(etcd_server):
    registry, before = stile.Registry([etcd_server.address], timeout=30), descriptors()
    etcd_server.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(64) as threads:
        lists = [threads.submit(registry.list) for _ in range(64)]
        eventually(lambda: descriptors() - before >= 128)
        etcd_server.process.send_signal(signal.SIGCONT)
    assert all(each.result() == {} for each in lists)
    assert descriptors() - before < 64
