"""An engine's calls that move nothing: its start, its peers and its memory."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NoReturn

from .. import Closed, InvalidArgument, NotFound, _core
from .._closing import Owner
from .._values import encodable, expect
from ..compat._versions import EngineCheck
from ._codes import on_error
from ._running import Running
from ._types import InnerTransferEngine, TransferNotify, unpack


class EngineBase(Owner):
    def __init__(self) -> None:
        self._engine_check = EngineCheck()
        self._state: Running | None = None
        self._inner = InnerTransferEngine()
        self._put_back: list[bytes] = []

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        # Not left to the state's own end: another thread may be holding that, as it lists all work.
        if (state := getattr(self, "_state", None)) is not None:
            state.stop()

    @on_error(-1)
    def initialize(
        self, local_hostname: str, metadata_server: str, protocol: str, device_name: str | None
    ) -> int:
        """Listens on `local_hostname`, "host" or "host:port".

        With "P2PHANDSHAKE" for `metadata_server`, peers call this engine "host:PORT", where
        `get_rpc_port()` gives the port. With "etcd://host:port" they call it `local_hostname`,
        and this call waits out the name lease, 12 seconds in all by default.
        With "http://host:port/metadata" they call it that too, and there is no wait.
        It prefers the lanes that are on the cards of `device_name`. `protocol` is ignored.
        """
        if self._state is not None and not self._state.node.closed:
            raise InvalidArgument("the engine is initialized already")
        names = local_hostname, metadata_server, device_name or ""
        self._state = Running(*map(encodable, names))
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
        if metadata_type and metadata_server != "P2PHANDSHAKE" and "://" not in metadata_server:
            metadata_server = f"{metadata_type}://{metadata_server}"
        return self.initialize(local_hostname, metadata_server, protocol, device_name)

    @on_error(-1)
    def get_rpc_port(self) -> int:
        """The port by which peers find this engine.

        A port that is fixed, or from a range, is the last five digits. Those before them name this
        process.
        """
        return self._running().port

    def get_engine(self) -> InnerTransferEngine:
        """A token that stands for this engine."""
        return self._inner

    @on_error(-1)
    def send_probe(self, peer_server_name: str) -> int:
        """0 if the peer answers.

        Once a peer has restarted, transfers by its old name are refused until this has succeeded.
        It says that nothing more is meant for the old process.
        """
        self._running().core.probe(encodable(peer_server_name))
        return 0

    def refresh_session(self, peer_server_name: str) -> int:
        """The same as `send_probe()`."""
        return self.send_probe(peer_server_name)

    def get_notifies(self) -> list[TransferNotify]:
        """Takes what peers' transfers have brought. While nobody does, their senders wait."""
        if self._state is None or self._state.node.closed:
            return []
        queue = self._state.node.notifications
        taken, self._put_back = self._put_back, []
        try:
            for _ in range(queue.waiting):
                if (note := queue.poll()) is not None:
                    taken.append(note.data)
            return [unpack(data) for data in taken]
        except BaseException:  # A signal handler's, say. The next call gives them.
            self._put_back[:0] = taken
            raise

    # What Mooncake itself answers where it has no such hardware or transport.

    def get_local_topology(self, device_name: str | None = None) -> str:
        """JSON that lists no RDMA cards."""
        return "{}"

    def warmup_efa_segment(self, segment_name: str) -> int:
        """0: there is nothing to warm up."""
        return 0

    @on_error(-1)
    def disconnect_all_peers(self) -> int:
        """-1: it is for Ascend's transport."""
        raise InvalidArgument("it is for Ascend's transport")

    @on_error(-1)
    def reset_reshard_peers_quiescent(self, peers: Sequence[str]) -> int:
        """-1: it is for NVLink's transport."""
        raise InvalidArgument("it is for NVLink's transport")

    def get_engine_ptr(self) -> NoReturn:
        """Raises NotImplementedError. Any number would be taken for Mooncake's C++ object."""
        raise NotImplementedError("this is Stile's engine, which Mooncake's C++ code cannot share")

    @on_error(-1)
    def enable_memory_registration_reuse(self) -> int:
        """-1: buffers may never overlap."""
        raise InvalidArgument("Stile does not reuse registrations")

    # Memory.

    @on_error(-1)
    def register_memory(
        self, buffer_addr: int, capacity: int, location: str = "*", remote_accessible: bool = True
    ) -> int:
        """Opens memory to this engine's transfers, and to peers. -7 if it overlaps any."""
        expect(str, location)  # The address itself tells where the memory is.
        self._guarded().register([buffer_addr], [capacity], bool(remote_accessible))
        return 0

    @on_error(-1)
    def batch_register_memory(
        self, buffer_addresses: Sequence[int], capacities: Sequence[int], location: str = "*"
    ) -> int:
        """Registers all of them, or none. They must stay allocated until they are unregistered."""
        expect(str, location)
        self._guarded().register(buffer_addresses, capacities, True)
        return 0

    def unregister_memory(self, buffer_addr: int) -> int:
        """On return no peer touches the buffer, and it may be freed. -3 if it is unknown.

        -1 if its GPU has hung: it is unregistered, but a copy may yet land, so do not free it.
        """
        return self.batch_unregister_memory([buffer_addr])

    @on_error(-1)
    def batch_unregister_memory(self, buffer_addresses: Sequence[int]) -> int:
        """Unregisters all that are registered, and gives -3 if any is not, or -1 if a GPU has hung.

        It waits for this engine's transfers that use them, or cancels those if it is interrupted.
        """
        self._running().unregister(buffer_addresses)
        return 0

    @on_error(0)
    def allocate_managed_buffer(self, length: int) -> int:
        """The address of new, registered memory, or 0."""
        return self._guarded().core.allocate(length)

    @on_error(-1)
    def free_managed_buffer(self, buffer_addr: int, length: int) -> int:
        """Unregisters and frees what `allocate_managed_buffer()` returned."""
        self._running().free(buffer_addr)
        return 0

    @on_error(0)
    def get_first_buffer_address(self, segment_name: str) -> int:
        """The address of the peer's oldest registered buffer, or 0. It counts as a probe."""
        address = self._running().core.probe(encodable(segment_name))
        if address is None:
            raise NotFound(f"peer {segment_name} has registered no memory")
        return address

    @on_error(-1)
    def write_bytes_to_buffer(self, dest_address: int, src_ptr: bytes | str, length: int) -> int:
        """Copies the first `length` bytes of `src_ptr` into this engine's registered memory."""
        data = memoryview(src_ptr.encode() if isinstance(src_ptr, str) else src_ptr).cast("B")
        if not 0 <= length <= len(data):
            raise InvalidArgument(f"{length} bytes cannot be taken from {len(data)}")
        self._running().core.write_bytes(dest_address, _core.Memory.of_buffer(data[:length]))
        return 0

    def read_bytes_from_buffer(self, source_address: int, length: int) -> bytes:
        """Copies bytes out of this engine's registered memory. Having no code, it raises."""
        return self._running().core.read_bytes(source_address, length)

    def _guarded(self) -> Running:
        self._engine_check.repeat()
        return self._running()

    def _running(self) -> Running:
        if self._state is None:
            raise Closed("the engine has not been initialized")
        if self._state.node.closed:
            raise Closed("the engine has stopped, or this process has only inherited it by fork()")
        return self._state
