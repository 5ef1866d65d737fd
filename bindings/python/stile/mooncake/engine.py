"""Stands in for `mooncake.engine`: its names, its arguments and its return codes."""

from __future__ import annotations

from collections.abc import Sequence

from .. import _core
from ._codes import LastStep, on_error
from ._streams import StreamCalls
from ._ticket import ScatterTransferTicket
from ._types import (
    CompletionNotificationFallback,
    InnerTransferEngine,
    ScatterTransferCompletionStatus,
    TransferNotify,
    TransferOpcode,
    TransferStatus,
)

__all__ = [
    "SUPPORT_CUDA",
    "SUPPORT_EFA",
    "SUPPORT_HIP",
    "SUPPORT_INTRA_NVLINK",
    "SUPPORT_MNNVL",
    "SUPPORT_MULTI_PROTOCOL",
    "SUPPORT_MUSA",
    "SUPPORT_TENT",
    "SUPPORT_XPU",
    "CompletionNotificationFallback",
    "InnerTransferEngine",
    "Read",
    "ScatterTransferCompletionStatus",
    "ScatterTransferTicket",
    "TransferEngine",
    "TransferNotify",
    "TransferOpcode",
    "TransferStatus",
    "Write",
]

Read, Write = TransferOpcode.Read, TransferOpcode.Write
SUPPORT_CUDA = True  # It says whether there are *_on_cuda calls.
SUPPORT_EFA = SUPPORT_HIP = SUPPORT_INTRA_NVLINK = SUPPORT_MNNVL = False
SUPPORT_MULTI_PROTOCOL = SUPPORT_MUSA = SUPPORT_TENT = SUPPORT_XPU = False


class TransferEngine(StreamCalls):
    """Copies between this process's registered memory and a peer's, by raw address.

    Calls return 0 or a negative code, and log why to the logger "stile.mooncake". Any thread may
    make them, and those that wait release the GIL. `transport_hint` and `nic_hint` are ignored.

    Dropping the engine stops it: its buffers are unregistered, and its transfers cancelled.
    """

    TransferOpcode = TransferOpcode

    # Transfers that wait. 0 means that every byte has arrived. An interrupt cancels them.

    def transfer_sync_write(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        transport_hint: str = "",
        nic_hint: str = "",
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
        nic_hint: str = "",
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
        notify: TransferNotify | None = None,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> int:
        """Writes or reads, as `opcode` says."""
        one = [buffer], [peer_buffer_address], [length]
        return self.batch_transfer_sync(target_hostname, *one, opcode, notify)

    def batch_transfer_sync_write(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
        nic_hint: str = "",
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
        nic_hint: str = "",
    ) -> int:
        """Reads many ranges, in no particular order."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self.batch_transfer_sync(target_hostname, *ranges, TransferOpcode.Read)

    @on_error(-1)
    def batch_transfer_sync(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        opcode: int,
        notify: TransferNotify | None = None,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> int:
        """Writes or reads many ranges, as `opcode` says."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self._carry(target_hostname, lambda: _core.Spans(*ranges), opcode, notify)

    # Transfers that return a batch id, or 0 if they could not start.

    @on_error(0)
    def transfer_submit_write(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> LastStep:
        """Starts to write `length` bytes from `buffer` to the peer."""
        one = [buffer], [peer_buffer_address], [length]
        return self._submit(target_hostname, one, TransferOpcode.Write)

    @on_error(0)
    def batch_transfer_async_write(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> LastStep:
        """Starts to write many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self._submit(target_hostname, ranges, TransferOpcode.Write)

    @on_error(0)
    def batch_transfer_async_read(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> LastStep:
        """Starts to read many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        return self._submit(target_hostname, ranges, TransferOpcode.Read)

    @on_error(0)
    def batch_transfer_async(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        opcode: int,
        transport_hint: str = "",
        nic_hint: str = "",
        enable_completion_notification: bool = False,
    ) -> LastStep:
        """Starts to write or read many ranges, as `opcode` says."""
        if enable_completion_notification:
            raise CompletionNotificationFallback("there is no completion descriptor; poll instead")
        return self._submit(target_hostname, (buffers, peer_buffer_addresses, lengths), opcode)

    # Every call reads arrays as fast as it can.
    batch_transfer_sync_write_arrays = batch_transfer_sync_write
    batch_transfer_sync_read_arrays = batch_transfer_sync_read
    batch_transfer_async_write_arrays = batch_transfer_async_write
    batch_transfer_async_read_arrays = batch_transfer_async_read
