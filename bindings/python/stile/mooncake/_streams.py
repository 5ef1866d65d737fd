"""Transfers that keep their place among the kernels of a CUDA stream.

Mooncake holds the stream back while its card moves the bytes. Stile's copies need the driver, which
may queue them behind a stream that is held. So these calls hold back their caller instead.
"""

from __future__ import annotations

import operator
from collections.abc import Sequence

from .. import Error, InvalidArgument, _core, _cuda
from ._batches import Ranges
from ._scatter import ScatterCalls
from ._types import TransferOpcode


class StreamCalls(ScatterCalls):
    def transfer_write_on_cuda(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        stream_ptr: int = 0,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> None:
        """Waits for what the stream has been given, and then writes. Raises RuntimeError."""
        one = [buffer], [peer_buffer_address], [length]
        self._after_stream(target_hostname, one, TransferOpcode.Write, stream_ptr)

    def transfer_read_on_cuda(
        self,
        target_hostname: str,
        buffer: int,
        peer_buffer_address: int,
        length: int,
        stream_ptr: int = 0,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> None:
        """The same, but it reads."""
        one = [buffer], [peer_buffer_address], [length]
        self._after_stream(target_hostname, one, TransferOpcode.Read, stream_ptr)

    def batch_transfer_write_on_cuda(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        stream_ptr: int = 0,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> None:
        """As `transfer_write_on_cuda()`, of many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        self._after_stream(target_hostname, ranges, TransferOpcode.Write, stream_ptr)

    def batch_transfer_read_on_cuda(
        self,
        target_hostname: str,
        buffers: Sequence[int],
        peer_buffer_addresses: Sequence[int],
        lengths: Sequence[int],
        stream_ptr: int = 0,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> None:
        """As `transfer_read_on_cuda()`, of many ranges."""
        ranges = buffers, peer_buffer_addresses, lengths
        self._after_stream(target_hostname, ranges, TransferOpcode.Read, stream_ptr)

    def _after_stream(self, name: str, ranges: Ranges, opcode: int, stream: int) -> None:
        def spans() -> _core.Spans:  # Inside the call, so that it keeps to its registrations.
            checked = _core.Spans(*ranges)
            if not 0 <= operator.index(stream) < 1 << 64:
                raise InvalidArgument(f"{stream} is no stream")
            devices: list[int | None] = [*checked.devices()]
            handle = operator.index(stream) or _cuda.LEGACY_STREAM
            for device in devices or [None]:
                _cuda.finish_stream(handle, device, self._running().core.timeout_s())
            return checked

        try:
            self._carry(name, spans, opcode)
        except Error as error:
            raise RuntimeError(str(error)) from error
