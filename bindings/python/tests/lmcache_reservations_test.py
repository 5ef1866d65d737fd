"""The guard that ends LMCache's reservations, on stand-ins for its client and its server."""

import queue
import runpy
import sys
from concurrent.futures import Future
from types import SimpleNamespace as Record
from typing import Any, NamedTuple

import pytest
from stile.compat import _lmcache, _lmcache_locks, _lmcache_reservations, _patching


class Key(NamedTuple):
    chunk_hash: bytes
    model_name: str = "model"
    kv_rank: int = 0


KEYS = [Key(b"a"), Key(b"b")]


class Pair:
    """Repeats go by new clients, which connect only when `heal()` lets them."""

    def __init__(self, *, is_owner_guarded: bool = True) -> None:
        self.reserved: set[Key] = set()
        self.stored: set[Key] = set()
        self.lost = ""
        self._turns: queue.Queue[str] = queue.Queue()
        self._closed: queue.Queue[None] = queue.Queue()
        pair = self

        class Owner:
            def p2p_reserve_write(self, keys: list[Key], _layout: None) -> list[Any]:
                addresses = [Record(is_valid=(key not in pair.reserved).__bool__) for key in keys]
                pair.reserved.update(keys)
                return addresses

            def p2p_finish_write(self, keys: list[Key], succeeded: list[bool]) -> list[bool]:
                pair.stored.update(key for key, is_good in zip(keys, succeeded) if is_good)
                pair.reserved.difference_update(keys)
                return succeeded

        class Client:
            def __init__(self, _url: str) -> None:
                pair.lost = pair._turns.get()

            def p2p_reserve_write(self, *arguments: Any) -> Any:
                return pair._call(Owner().p2p_reserve_write, arguments)

            def p2p_finish_write(self, *arguments: Any) -> Any:
                return pair._call(Owner().p2p_finish_write, arguments)

            def close(self) -> None:
                pair._closed.put(None)

        names = Record(P2PClient=Client, P2PController=Owner, ObjectKey=Key, MessagingFuture=Future)
        _lmcache_reservations.guard_writer(names)
        if is_owner_guarded:
            _lmcache_reservations.guard_owner(names)
        self._turns.put("")
        self._client = Client("owner")

    def _call(self, handler: Any, arguments: Any) -> Any:
        future: Future[Any] = Future()
        self.last_request = lambda: handler(*arguments)
        answer = None if self.lost == "request" else handler(*arguments)
        if self.lost:
            future.set_exception(ConnectionError())
        else:
            future.set_result(answer)
        return future

    def reserve(self, lost: str = "") -> Any:
        self.lost = lost
        return self._client.p2p_reserve_write(KEYS, None)

    def finish(self, lost: str = "") -> Any:
        self.lost = lost
        return self._client.p2p_finish_write(KEYS, [True, True])

    def heal(self, lost: str = "") -> None:
        self._turns.put(lost)
        self._closed.get(timeout=60)


def test_an_end_that_was_lost_is_repeated_until_it_arrives() -> None:
    pair = Pair()
    pair.reserve()
    assert pair.finish(lost="request").exception()
    pair.heal(lost="request")
    assert pair.reserved == set(KEYS)
    pair.heal()
    assert not pair.reserved and not pair.stored


def test_a_reservation_whose_answer_was_lost_is_ended() -> None:
    pair = Pair()
    assert pair.reserve(lost="answer").exception() and pair.reserved
    pair.heal()
    assert not pair.reserved


@pytest.mark.parametrize("is_owner_guarded", [True, False])
def test_a_repeat_ends_no_later_reservation(is_owner_guarded: bool) -> None:
    pair = Pair(is_owner_guarded=is_owner_guarded)
    pair.reserve()
    pair.finish(lost="answer")
    assert [each.is_valid() for each in pair.reserve().result()] == [True, True]
    pair.heal()
    assert pair.reserved >= set(KEYS)
    assert pair.finish().result() == [True, True]
    assert not pair.reserved and pair.stored == set(KEYS)


def test_a_repeat_spares_a_key_that_another_writer_had_reserved() -> None:
    pair = Pair()
    pair.reserved.add(KEYS[0])
    pair.reserve(lost="answer")
    pair.heal()
    assert pair.reserved == {KEYS[0]}


def test_an_end_that_arrives_after_its_repeat_commits_no_later_reservation() -> None:
    pair = Pair()
    pair.reserve()
    pair.finish(lost="request")
    arrive_late = pair.last_request
    pair.heal()
    pair.reserve()
    arrive_late()
    assert pair.reserved == set(KEYS) and not pair.stored


@pytest.mark.parametrize("version, is_guarded", [("0.6.0", True), ("0.5.8", False)])
def test_both_ends_are_guarded_when_a_tested_lmcache_is_imported(
    monkeypatch: pytest.MonkeyPatch, version: str, is_guarded: bool
) -> None:
    changes: dict[str, Any] = {}
    writers: list[str] = []
    owners: list[str] = []
    lock_owners: list[str] = []
    monkeypatch.setattr(_patching, "when_imported", changes.__setitem__)
    monkeypatch.setattr(_lmcache_reservations, "guard_writer", writers.append)
    monkeypatch.setattr(_lmcache_reservations, "guard_owner", owners.append)
    monkeypatch.setattr(_lmcache_locks, "guard_owner", lock_owners.append)
    monkeypatch.setitem(sys.modules, "lmcache", Record(__version__=version))
    runpy.run_path(_lmcache.__file__, run_name=_lmcache.__name__)
    changes["lmcache.v1.distributed.p2p"]("writer")
    changes["lmcache.v1.multiprocess.modules.p2p_controller"]("owner")
    assert lock_owners == owners
    assert (writers, owners) == ((["writer"], ["owner"]) if is_guarded else ([], []))


@pytest.mark.parametrize("can_begin", [True, False])
def test_a_write_that_cannot_begin_ends_its_reservation(can_begin: bool) -> None:
    pair = Pair()

    class Adapter:
        _req_client, query_load_result, _check_write = pair._client, print, print

        def _start_transfer(self, task: Any, _reservation: Any) -> Any:
            task.reserved_keys = KEYS
            if not can_begin:
                raise AttributeError

    _lmcache.guard(Record(P2PL2Adapter=Adapter, L2StoreResult=lambda *_: "failed"))
    result = Adapter()._start_transfer(Record(), pair.reserve())
    assert (result, pair.reserved) == ((None, set(KEYS)) if can_begin else ("failed", set()))
    assert not pair.stored
