"""The guard for LMCache's asynchronous PD backend, on a stand-in for that backend."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace as Record
from typing import Any

import pytest
from stile.compat import _lmcache_pd_async
from support import StillOpen

SLOTS = 1200


class Channel:
    """It is its own agent, and its own peer."""

    def __init__(self) -> None:
        self.nixl_agent, self.name = self, "decode"
        self.remote_xfer_handlers_dict = {"decode": Record(_owner="decode")}
        self.notes: list[bytes] = []
        self.fate = "succeeds"

    def make_prepped_xfer(self, *arguments: Any) -> None:
        _, _, chunks, _, slots, note = arguments
        assert len(chunks) == len(slots)
        if self.fate != "fails":
            self.notes.append(note)

    async def async_batched_write(self, objects: Any, transfer_spec: Any) -> None:
        self.make_prepped_xfer("WRITE", None, objects, None, transfer_spec["remote_indexes"])
        if self.fate != "succeeds":
            raise ConnectionError

    def send_notif(self, _peer: str, note: bytes) -> None:
        self.notes.append(note)

    def get_new_notifs(self) -> dict[str, list[bytes]]:
        notes, self.notes = self.notes, []
        return {"prefill": notes}


class Unguarded:
    def __init__(self) -> None:
        self.data: dict[Any, Any] = {}
        self.data_lock, self.transfer_channel = threading.Lock(), Channel()
        self.free, self.local_id = list(range(SLOTS)), "host7300"
        self._init_sender()
        self._init_receiver()

    def _init_sender(self) -> None:
        pass

    _init_receiver = _init_sender

    def allocate(self) -> Any:
        slot = self.free.pop()
        return Record(meta=Record(address=slot), ref_count_down=lambda: self.free.append(slot))

    async def _async_remote_allocate(self, _receiver: str, message: Any) -> list[int]:
        return await self._handle_alloc_request(None, b"", message)

    async def _handle_alloc_request(self, _socket: Any, _from: bytes, message: Any) -> list[int]:
        if message["type"] == "AllocRequest":
            return await self._async_allocate_and_put(message["keys"])
        for key in message["keys"]:
            self.remove(key)
        return []

    async def _async_allocate_and_put(self, keys: Any) -> list[int]:
        slots = []
        for key in keys:
            self.put(key, chunk := self.allocate())
            slots.append(chunk.meta.address)
        return slots

    def put(self, key: Any, chunk: Any) -> None:
        self.remove(key)
        self.data[key] = chunk

    def contains(self, key: Any, pin: bool = False) -> bool:
        return key in self.data

    def get_blocking(self, key: Any) -> Any:
        return self.data[key]

    def remove(self, key: Any) -> None:
        if key in self.data:
            self.data.pop(key).ref_count_down()


class Counting(Unguarded):
    """From 0.5 on, decode gives no slot for a chunk that it has."""

    async def _async_allocate_and_put(self, keys: Any) -> list[int]:
        new = (key for key in keys if not self.contains(key, pin=True))
        return await super()._async_allocate_and_put(new)


def guarded(base: type[Unguarded]) -> Unguarded:
    kind = type("Backend", (base,), {})
    module = Record(PDBackendAsync=kind, msgspec=Record(to_builtins=dict))
    module.msgspec.msgpack = Record(decode=dict)
    _lmcache_pd_async.guard(module, counts_requests=base is Counting)
    made: Unguarded = kind()
    return made


@pytest.fixture
def backend() -> Unguarded:
    return guarded(Unguarded)


@pytest.fixture
def counting() -> Unguarded:
    return guarded(Counting)


def allocate(backend: Unguarded, keys: Any, name: str = "", kind: str = "AllocRequest") -> Any:
    message = {"type": kind, "req_id": name, "keys": keys}
    return asyncio.run(backend._async_remote_allocate("decode", message))


def cancel(backend: Unguarded, keys: Any, name: str) -> None:
    allocate(backend, keys, name, "CancelNotif")


def write(backend: Unguarded, slots: list[int], fate: str = "succeeds") -> None:
    backend.transfer_channel.fate, spec = fate, {"receiver_id": "decode", "remote_indexes": slots}
    with contextlib.nullcontext() if fate == "succeeds" else pytest.raises(ConnectionError):
        asyncio.run(backend.transfer_channel.async_batched_write(objects=slots, transfer_spec=spec))


def used_slots(backend: Unguarded) -> set[int]:
    backend.contains(None)
    assert len(set(backend.free)) == len(backend.free)
    return set(range(SLOTS)) - set(backend.free)


def test_a_chunk_that_has_arrived_is_not_replaced(backend: Unguarded) -> None:
    first = allocate(backend, "a")
    assert not backend.contains("a")
    write(backend, first)
    second = allocate(backend, "a")
    assert [backend.get_blocking("a").meta.address] == first
    write(backend, second)
    assert [backend.get_blocking("a").meta.address] == first == list(used_slots(backend))


def test_a_slot_is_kept_until_its_sender_has_written_it(backend: Unguarded) -> None:
    slow, quick = allocate(backend, "a"), allocate(backend, "a")
    write(backend, quick)
    assert [backend.get_blocking("a").meta.address] == quick
    backend.remove("a")
    assert used_slots(backend) == set(slow)
    write(backend, slow)
    assert not backend.contains("a") and not used_slots(backend)


@pytest.mark.parametrize("count", [1, SLOTS])
def test_a_write_that_fails_gives_back_its_slots(backend: Unguarded, count: int) -> None:
    write(backend, allocate(backend, range(count)), "fails")
    assert not backend.contains(0) and not used_slots(backend)


def test_so_does_an_allocation_that_fails(backend: Unguarded) -> None:
    kept = allocate(backend, "a")
    with pytest.raises(IndexError):
        allocate(backend, range(SLOTS))
    assert used_slots(backend) == set(kept)


@pytest.mark.parametrize("others", [0, 1100])
def test_a_failed_write_that_arrived_frees_no_later_use(backend: Unguarded, others: int) -> None:
    write(backend, slots := allocate(backend, "a"), "arrives, but fails")
    late = backend.transfer_channel.notes.pop()
    for _ in range(others):
        write(backend, [SLOTS])
    backend.remove("a")
    assert allocate(backend, "b") == slots
    backend.transfer_channel.notes.append(late)
    assert used_slots(backend) == set(slots)


@pytest.mark.parametrize("names", ["xy", "yx"])
def test_a_chunk_stays_until_all_its_requests_are_cancelled(backend: Unguarded, names: str) -> None:
    write(backend, first := allocate(backend, "a", "x"))
    write(backend, allocate(backend, "a", "y"))
    for name in names:
        assert backend.contains("a") and used_slots(backend) == set(first)
        cancel(backend, "a", name)
    assert not backend.contains("a") and not used_slots(backend)


def test_a_cancel_spares_a_chunk_that_is_being_read(backend: Unguarded) -> None:
    write(backend, slots := allocate(backend, "a", "x"))
    backend.get_blocking("a")
    cancel(backend, "a", "x")
    assert used_slots(backend) == set(slots)
    backend.remove("a")
    assert not used_slots(backend)


def test_a_cancel_spares_another_requests_chunk_on_its_way(backend: Unguarded) -> None:
    cancelled, kept = allocate(backend, "a", "x"), allocate(backend, "a", "y")
    cancel(backend, "a", "x")
    write(backend, cancelled + kept)
    assert backend.contains("a") and used_slots(backend) == set(kept)


def retrieve(backend: Unguarded, key: str) -> bool:
    if is_there := backend.contains(key):
        backend.get_blocking(key)
        backend.remove(key)
    return is_there


@pytest.mark.parametrize("order", ["xXyYrr", "xyXYrr", "xyYXrr", "xyXrYr", "xXyYrc", "xyXrcY"])
def test_each_request_that_shares_a_chunk_reads_it(counting: Unguarded, order: str) -> None:
    """A small letter asks for a slot, and its capital writes. Then r reads, and c cancels y."""
    slots = {}
    for event in order:
        if event in "xy":
            slots[event] = allocate(counting, "a", event)
        elif event in "XY":
            write(counting, slots[event.lower()])
        elif event == "c":
            cancel(counting, "a", "y")
        else:
            assert retrieve(counting, "a")
    assert not counting.contains("a") and not used_slots(counting)


def test_a_chunk_that_is_never_free_remembers_few_requests(counting: Any) -> None:
    write(counting, allocate(counting, "a", "first"))
    for number in range(3000):
        assert allocate(counting, "a", str(number)) == [] and retrieve(counting, "a")
    assert len(counting._stile._claims["a"].requests) < 1100
    cancel(counting, "a", "2999")
    assert not used_slots(counting)


def test_a_new_decode_gives_no_slots_for_a_write_to_its_predecessor(backend: Unguarded) -> None:
    backend.transfer_channel.name = "successor"
    with pytest.raises(RuntimeError, match="earlier decode"):
        allocate(backend, "a")
    assert not used_slots(backend)


def test_a_cancel_wakes_an_allocation_that_waits_for_a_slot(backend: Any) -> None:
    async def wait_for_a_slot() -> None:
        backend._recv_loop = asyncio.get_running_loop()
        backend._alloc_freed_condition = freed = asyncio.Condition()
        async with freed:
            message = {"type": "CancelNotif", "req_id": "x", "keys": "a"}
            await backend._async_remote_allocate("decode", message)
            await freed.wait()

    write(backend, allocate(backend, "a", "x"))
    asyncio.run(asyncio.wait_for(wait_for_a_slot(), 60))
    assert not used_slots(backend)


def test_a_new_prefill_gets_no_answer_that_is_for_its_predecessor(backend: Unguarded) -> None:
    identities = set()
    for agent in ("predecessor", "successor"):
        backend.local_id, backend.transfer_channel = "host7300", Channel()
        backend.transfer_channel.name = agent
        backend._init_sender()
        identities.add(backend.local_id)
    assert len(identities) == 2


@pytest.mark.xfail(
    strict=True, raises=StillOpen, reason="journal/bugs/lmcache-dead-writers-pages-stay-taken.md"
)
def test_a_dead_senders_slot_is_freed_when_its_chunk_comes_again(backend: Unguarded) -> None:
    allocate(backend, "a")
    write(backend, second := allocate(backend, "a"))
    if used_slots(backend) != set(second):
        raise StillOpen
