"""Stands in for `mooncake.engine`: its names, its arguments and its return codes."""

from __future__ import annotations

import enum
import functools
import itertools
import operator
from collections.abc import Callable, Sequence
from typing import NamedTuple, ParamSpec

from .. import Closed, Error, InvalidArgument, NotFound, NotHostMemory, _core, _waiting
from .._closing import Owner
from .._values import expect
from . import _clock
from ._process import Request
from ._running import NotRegistered, Overlap, Running, check_numbers, log

__all__ = ["TransferEngine", "TransferOpcode"]

_Arguments = ParamSpec("_Arguments")
_CODES: dict[type[Error], int] = {NotRegistered: -3, Overlap: -7}


class TransferOpcode(enum.IntEnum):
    """Which way a transfer goes."""

    Read = 0
    Write = 1


class _LastStep(NamedTuple):
    """What a call leaves to `_on_error`, if its caller must not lose the result to an interrupt."""

    take: Callable[[], int]
    undo: Callable[[], object]


def _on_error(
    code: int,
) -> Callable[[Callable[_Arguments, int | _LastStep]], Callable[_Arguments, int]]:
    """A call that fails logs the reason, and returns `code` unless a more exact one exists.

    A signal handler can raise whenever a call returns. So only the outermost frame can be sure
    to undo what its caller will not hear of, and a call that has a last step must be outermost.
    """

    def decorate(call: Callable[_Arguments, int | _LastStep]) -> Callable[_Arguments, int]:
        @functools.wraps(call)
        def coded(*arguments: _Arguments.args, **keywords: _Arguments.kwargs) -> int:
            try:
                if not isinstance(step := call(*arguments, **keywords), _LastStep):
                    return step
                try:
                    return step.take()
                except BaseException:
                    step.undo()
                    raise
            except Error as error:
                log.error("%s failed: %s", call.__name__.lstrip("_"), str(error))
                return code and _CODES.get(type(error), code)

        return coded

    return decorate


class TransferEngine(Owner):
    """Copies between this process's registered memory and a peer's, by raw address.

    Calls return 0 or a negative code, and log why to the logger "stile.mooncake". Any thread may
    make them, and those that wait release the GIL. `transport_hint` is accepted and ignored.

    Dropping the engine stops it: its buffers are unregistered, and its transfers cancelled.
    """

    TransferOpcode = TransferOpcode

    def __init__(self) -> None:
        self._state: Running | None = None
        self._batch_ids = itertools.count(1)

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        # Not left to the state's own end: another thread may be holding that, as it lists all work.
        if (state := getattr(self, "_state", None)) is not None:
            state.stop()

    @_on_error(-1)
    def initialize(
        self, local_hostname: str, metadata_server: str, protocol: str, device_name: str | None
    ) -> int:
        """Listens on `local_hostname`, "host" or "host:port".

        With "P2PHANDSHAKE" for `metadata_server`, peers call this engine "host:PORT", where
        `get_rpc_port()` gives the port. With "etcd://host:port" they call it `local_hostname`,
        and this call waits out the name lease, 12 seconds in all by default.
        Lanes are TCP whatever `protocol` and `device_name` say.
        """
        if self._state is not None and not self._state.node.closed:
            raise InvalidArgument("the engine is initialized already")
        self._state = Running(expect(str, local_hostname), expect(str, metadata_server))
        return 0

    def initialize_ext(
        self,
        local_hostname: str,
        metadata_server: str,
        protocol: str,
        device_name: str | None,
        metadata_type: str,
    ) -> int:
        """As `initialize()`, with the metadata server's scheme given apart."""
        if metadata_server != "P2PHANDSHAKE" and "://" not in metadata_server:
            metadata_server = f"{metadata_type}://{metadata_server}"
        return self.initialize(local_hostname, metadata_server, protocol, device_name)

    @_on_error(-1)
    def get_rpc_port(self) -> int:
        """The port by which peers find this engine."""
        return int(self._running().node.address.lanes[0].rpartition(":")[2])

    @_on_error(-1)
    def send_probe(self, peer_server_name: str) -> int:
        """0 if the peer answers.

        Once a peer has restarted, transfers to addresses that the old process had are refused
        until this has succeeded. It says that nothing more is meant for the old one.
        """
        self._running().peer(expect(str, peer_server_name)).probe()
        return 0

    # Memory.

    def register_memory(self, buffer_addr: int, capacity: int, location: str = "*") -> int:
        """Opens host memory to peers, and to this engine's transfers. -7 if it overlaps any."""
        return self.batch_register_memory([buffer_addr], [capacity], location)

    @_on_error(-1)
    def batch_register_memory(
        self, buffer_addresses: Sequence[int], capacities: Sequence[int], location: str = "*"
    ) -> int:
        """Registers all of them, or none. They must stay allocated until they are unregistered."""
        if expect(str, location) not in ("", "*") and not location.startswith("cpu"):
            raise NotHostMemory(f"Stile moves host memory only, not memory on {location}")
        self._running().register(buffer_addresses, capacities)
        return 0

    def unregister_memory(self, buffer_addr: int) -> int:
        """On return no peer touches the buffer, and it may be freed. -3 if it is unknown."""
        return self.batch_unregister_memory([buffer_addr])

    @_on_error(-1)
    def batch_unregister_memory(self, buffer_addresses: Sequence[int]) -> int:
        """Unregisters all that are registered, and gives -3 if any is not.

        It waits for this engine's transfers that use them, or cancels those if it is interrupted.
        """
        self._running().unregister(buffer_addresses)
        return 0

    @_on_error(0)
    def allocate_managed_buffer(self, length: int) -> int:
        """The address of new, registered memory, or 0."""
        return self._running().allocate(length)

    @_on_error(-1)
    def free_managed_buffer(self, buffer_addr: int, length: int) -> int:
        """Unregisters and frees what `allocate_managed_buffer()` returned."""
        self._running().free(buffer_addr)
        return 0

    @_on_error(0)
    def get_first_buffer_address(self, segment_name: str) -> int:
        """The address of the peer's oldest registered buffer, or 0. It counts as a probe."""
        address = self._running().peer(expect(str, segment_name)).probe().oldest_address()
        if address is None:
            raise NotFound(f"peer {segment_name} has registered no memory")
        return address

    @_on_error(-1)
    def write_bytes_to_buffer(self, dest_address: int, src_ptr: bytes | str, length: int) -> int:
        """Copies the first `length` bytes of `src_ptr` into this engine's registered memory."""
        data = memoryview(src_ptr.encode() if isinstance(src_ptr, str) else src_ptr).cast("B")
        if not 0 <= length <= len(data):
            raise InvalidArgument(f"{length} bytes cannot be taken from {len(data)}")
        check_numbers([dest_address])
        self._running().core.write_bytes(dest_address, _core.Memory.of_buffer(data[:length]))
        return 0

    def read_bytes_from_buffer(self, source_address: int, length: int) -> bytes:
        """Copies bytes out of this engine's registered memory. Having no code, it raises."""
        check_numbers([source_address, length])
        return self._running().core.read_bytes(source_address, length)

    # Transfers that wait. 0 means that every byte has arrived. An interrupt cancels them.

    def transfer_sync_write(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        transport_hint: str = "",
    ) -> int:
        """Writes `length` bytes from `buffer` to the peer."""
        one = [buffer], [peer_buffer_address], [length]
        return self.batch_transfer_sync_write(target_hostname, *one)

    def transfer_sync_read(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        transport_hint: str = "",
    ) -> int:
        """Reads `length` bytes from the peer into `buffer`."""
        one = [buffer], [peer_buffer_address], [length]
        return self.batch_transfer_sync_read(target_hostname, *one)

    def transfer_sync(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        opcode: int,
        *,
        transport_hint: str = "",
    ) -> int:
        """Writes or reads, as `opcode` says."""
        one = [buffer], [peer_buffer_address], [length]
        return self.batch_transfer_sync(target_hostname, *one, opcode)

    def batch_transfer_sync_write(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
    ) -> int:
        """Writes many ranges, in no particular order."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self.batch_transfer_sync(target_hostname, *ranges, TransferOpcode.Write)

    def batch_transfer_sync_read(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
    ) -> int:
        """Reads many ranges, in no particular order."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self.batch_transfer_sync(target_hostname, *ranges, TransferOpcode.Read)

    @_on_error(-1)
    def batch_transfer_sync(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        opcode: int,
        *,
        transport_hint: str = "",
    ) -> int:
        """Writes or reads many ranges, as `opcode` says."""
        running = self._running()
        serial = running.core.next_serial()  # It is not meant for what we register from now on.
        transfer = _bind(running, target_hostname, buffers, peer_buffer_addresses, lengths, opcode)
        running.core.carry(transfer, serial)
        transfer.result()
        return 0

    # Transfers that return a batch id, or 0 if they could not start.

    @_on_error(0)
    def transfer_submit_write(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        transport_hint: str = "",
    ) -> _LastStep:
        """Starts to write `length` bytes from `buffer` to the peer."""
        one = [buffer], [peer_buffer_address], [length]
        return self._submit(target_hostname, *one, TransferOpcode.Write)

    @_on_error(0)
    def batch_transfer_async_write(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
    ) -> _LastStep:
        """Starts to write many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self._submit(target_hostname, *ranges, TransferOpcode.Write)

    @_on_error(0)
    def batch_transfer_async_read(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
    ) -> _LastStep:
        """Starts to read many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self._submit(target_hostname, *ranges, TransferOpcode.Read)

    @_on_error(0)
    def batch_transfer_async(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        opcode: int,
        transport_hint: str = "",
    ) -> _LastStep:
        """Starts to write or read many ranges, as `opcode` says."""
        return self._submit(target_hostname, buffers, peer_buffer_addresses, lengths, opcode)

    @_on_error(-1)
    def get_batch_transfer_status(self, batch_ids: Sequence[int]) -> _LastStep:
        """Waits for all of them, and forgets them. 0 if every one succeeded, else -1.

        If it is interrupted they go on, none is forgotten, and the caller may ask again.
        """
        return self._take_status(batch_ids, success=0)

    @_on_error(-1)
    def transfer_check_status(self, batch_id: int) -> int | _LastStep:
        """0 while it is under way. Then, once, 1 if it succeeded or -1 if it failed."""
        transfer = self._running().batches.get(batch_id)
        if transfer is not None and not transfer.wait(0):
            return 0
        return self._take_status([batch_id], success=1)

    def _submit(
        self,
        name: str,
        local: Sequence[int],
        remote: Sequence[int],
        sizes: Sequence[int],
        opcode: int,
    ) -> _LastStep:
        running = self._running()
        serial = running.core.next_serial()
        transfer = _bind(running, name, local, remote, sizes, opcode)
        batch_id = next(self._batch_ids)

        def submit() -> int:
            running.batches[batch_id] = transfer
            running.core.submit(transfer, serial)
            return batch_id

        def cancel() -> None:  # Without its id, the caller could never wait for it.
            running.core.cancel(transfer)
            running.batches.pop(batch_id, None)

        return _LastStep(submit, cancel)

    def _take_status(self, batch_ids: Sequence[int], success: int) -> _LastStep:
        batches = self._running().batches
        wanted = dict.fromkeys(batch_ids)
        known = {at: transfer for at in wanted if (transfer := batches.get(at)) is not None}
        for transfer in known.values():
            _waiting.block(transfer.wait, None)

        def take() -> int:
            return min([_status(at, batches.pop(at, None)) for at in wanted], default=0) or success

        return _LastStep(take, lambda: batches.update(known))

    def _running(self) -> Running:
        if self._state is None:
            raise Closed("the engine has not been initialized")
        if self._state.node.closed:
            raise Closed("the engine has stopped, or this process has only inherited it by fork()")
        return self._state


def _bind(
    running: Running,
    name: str,
    local: Sequence[int],
    remote: Sequence[int],
    sizes: Sequence[int],
    opcode: int,
) -> _core.Transfer:
    began_at = _clock.now()
    if (opcode := operator.index(opcode)) not in (TransferOpcode.Read, TransferOpcode.Write):
        raise InvalidArgument(f"{opcode} is no opcode")
    write = opcode == TransferOpcode.Write
    request = Request(write, list(local), list(remote), list(sizes), began_at)
    try:
        return running.peer(expect(str, name)).bind(request)
    except TypeError:  # Only now, since a batch may be long.
        check_numbers(request.local, request.remote, request.sizes)
        raise


def _status(batch_id: int, finished: _core.Transfer | None) -> int:
    if finished is None:
        log.error("there is no batch %s, or its status has been taken already", batch_id)
    elif error := finished.error():
        log.error("batch %s failed: %s", batch_id, str(error))
    else:
        return 0
    return -1
