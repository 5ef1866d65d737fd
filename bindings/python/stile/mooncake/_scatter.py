"""An engine's calls that name ranges by pages, or by offsets in allocations."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from .. import _core
from ._batches import BatchCalls
from ._codes import on_error
from ._ticket import ScatterTransferTicket
from ._types import TransferOpcode

_Lists = Sequence[Sequence[int]]
_Result = TypeVar("_Result")
_FIELD_COLUMNS = 5


def _fixing(method: Callable[..., _Result], *first: object) -> Callable[..., _Result]:
    """As `functools.partialmethod`, but it keeps the docstring."""

    def call(self: object, *arguments: Any, **keywords: Any) -> _Result:
        return method(self, *first, *arguments, **keywords)

    call.__doc__ = method.__doc__
    return call


class ScatterCalls(BatchCalls):
    @on_error(-1)
    def _transfer_pages(
        self,
        opcode: int,
        target_hostname: str,
        src_pages: Sequence[int],
        dst_pages: Sequence[int],
        fields: _Lists,
        max_batch_size: int = 0,
        transport_hint: str = "",
        nic_hint: str = "",
    ) -> int:
        """Moves the same pages of each field, as one transfer whatever `max_batch_size` says.

        A field is a local base and stride, a remote base and stride, and a length. `src_pages` are
        the local ones, in a read too.
        """

        def spans() -> _core.Spans:
            if any(len(field) != _FIELD_COLUMNS for field in fields):
                raise TypeError(f"fields must have {_FIELD_COLUMNS} columns")
            table = [number for field in fields for number in field]
            return _core.Spans.of_pages(src_pages, dst_pages, table)

        return self._carry(target_hostname, spans, opcode)

    def _scatter(
        self,
        opcode: int,
        waits: bool,
        endpoint: str,
        local_base_addresses: Sequence[int],
        local_capacities: Sequence[int],
        remote_base_addresses: Sequence[int],
        remote_capacities: Sequence[int],
        local_offsets: _Lists,
        remote_offsets: _Lists,
        lengths: _Lists,
    ) -> ScatterTransferTicket:
        """Moves fragments of pairs of allocations. Each must fit in both capacities."""

        def spans() -> _core.Spans:  # It takes time, so it runs after the call's moment is taken.
            local = local_base_addresses, local_capacities, local_offsets
            remote = remote_base_addresses, remote_capacities, remote_offsets
            return _core.Spans.of_fragments(local, remote, lengths)

        if waits:
            return ScatterTransferTicket(self, self._scatter_sync(endpoint, spans, opcode) == 0)
        batch_id = self._scatter_async(endpoint, spans, opcode)
        return ScatterTransferTicket(self, batch_id > 0 and self._running().batches.pop(batch_id))

    @on_error(-1)
    def _scatter_sync(self, name: str, spans: Callable[[], _core.Spans], opcode: int) -> int:
        return self._carry(name, spans, opcode)

    _scatter_async = on_error(0)(BatchCalls._submit_spans)

    batch_transfer_sync_write_pages = _fixing(_transfer_pages, TransferOpcode.Write)
    batch_transfer_sync_read_pages = _fixing(_transfer_pages, TransferOpcode.Read)
    submit_scatter_write = _fixing(_scatter, TransferOpcode.Write, False)
    submit_scatter_read = _fixing(_scatter, TransferOpcode.Read, False)
    scatter_transfer_sync_write_with_ticket = _fixing(_scatter, TransferOpcode.Write, True)
    scatter_transfer_sync_read_with_ticket = _fixing(_scatter, TransferOpcode.Read, True)
