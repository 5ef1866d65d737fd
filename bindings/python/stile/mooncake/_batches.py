"""How an engine's transfers begin, and the calls that take their batch ids."""

from __future__ import annotations

import itertools
import operator
from collections.abc import Callable, Sequence

from .. import InvalidArgument, _core, _waiting
from .._values import encodable, expect
from ._base import EngineBase
from ._codes import LastStep, on_error
from ._running import log
from ._types import TransferNotify, TransferOpcode, pack

# Local addresses, remote addresses and sizes.
Ranges = tuple[Sequence[int], Sequence[int], Sequence[int]]
# A call that submits waits so long for the peer's keys, which spares most transfers a thread.
_PROMPT_S = 0.1


class BatchCalls(EngineBase):
    def __init__(self) -> None:
        super().__init__()
        self._batch_ids = itertools.count(1)

    @on_error(-1)
    def get_batch_transfer_status(self, batch_ids: Sequence[int]) -> LastStep:
        """Waits for all of them, and forgets them. 0 if every one succeeded, else -1.

        If it is interrupted they go on, none is forgotten, and the caller may ask again.
        """
        return self._take_status(batch_ids, success=0)

    @on_error(-1)
    def transfer_check_status(self, batch_id: int) -> int | LastStep:
        """0 while it is under way. Then, once, 1 if it succeeded or -1 if it failed."""
        transfer = self._running().batches.get(batch_id)
        if transfer is not None and not transfer.wait(0):
            return 0
        return self._take_status([batch_id], success=1)

    def batch_transfer_check_status(self, batch_ids: Sequence[int]) -> list[int]:
        """As `transfer_check_status()`, for each. If it is interrupted, none is forgotten."""
        if self._state is None or self._state.node.closed:
            return [-1] * len(batch_ids)
        batches = self._state.batches
        known = {at: transfer for at in batch_ids if (transfer := batches.get(at)) is not None}
        try:
            statuses = {at: self.transfer_check_status(at) for at in dict.fromkeys(batch_ids)}
            return [statuses[at] for at in batch_ids]
        except BaseException:
            batches.update(known)
            raise

    @on_error(-1)
    def free_batch_id(self, batch_id: int) -> int:
        """Forgets it. 0 if it had ended, or 1 if it goes on: `unregister_memory()` waits for it."""
        transfer = self._running().batches.pop(batch_id, None)
        return int(transfer is not None and not transfer.wait(0))

    def completion_fd(self) -> int:
        """-1, which tells the caller to poll."""
        return -1

    def drain_completions(self) -> list[dict[str, int]]:
        """Empty, since no batch can be submitted with completion notification."""
        return []

    def _cancel(self, batch_ids: Sequence[int], *, waits: bool = False) -> None:
        """For stile.compat. It takes no status, so those still tell how they have ended."""
        transfers = [it for at in batch_ids if (it := self._running().batches.get(at)) is not None]
        for transfer in transfers:
            transfer.cancel()
        for transfer in transfers if waits else ():
            _waiting.block(transfer.wait, None)

    def _carry(
        self,
        name: str,
        spans: Callable[[], _core.Spans],
        opcode: int,
        notify: TransferNotify | None = None,
    ) -> int:
        core = self._guarded().core
        call = _begin(core, name, spans, opcode)
        if notify is not None:
            call.set_notification(*pack(expect(TransferNotify, notify)))
        core.carry(call)
        return 0

    def _submit(self, name: str, ranges: Ranges, opcode: int) -> LastStep:
        return self._submit_spans(name, lambda: _core.Spans(*ranges), opcode)

    def _submit_spans(self, name: str, spans: Callable[[], _core.Spans], opcode: int) -> LastStep:
        running = self._guarded()
        call = _begin(running.core, name, spans, opcode)
        running.core.prepare(call, _PROMPT_S)
        transfer, batch_id = call.transfer(), next(self._batch_ids)

        def submit() -> int:
            running.batches[batch_id] = transfer
            running.core.submit(call)
            return batch_id

        def cancel() -> None:  # Without its id, the caller could never wait for it.
            transfer.abandon()
            running.batches.pop(batch_id, None)

        return LastStep(submit, cancel)

    def _take_status(self, batch_ids: Sequence[int], success: int) -> LastStep:
        batches = self._running().batches
        wanted = dict.fromkeys(batch_ids)
        known = {at: transfer for at in wanted if (transfer := batches.get(at)) is not None}
        for transfer in known.values():
            _waiting.block(transfer.wait, None)

        def take() -> int:
            return min([_status(at, batches.pop(at, None)) for at in wanted], default=0) or success

        return LastStep(take, lambda: batches.update(known))


def _begin(
    core: _core.Engine, name: str, spans: Callable[[], _core.Spans], opcode: int
) -> _core.Call:
    """The call's moment comes before its ranges are read, which takes time."""
    if (opcode := operator.index(opcode)) not in (TransferOpcode.Read, TransferOpcode.Write):
        raise InvalidArgument(f"{opcode} is no opcode")
    call = core.begin(encodable(name), opcode == TransferOpcode.Write)
    call.take_spans(spans())
    return call


def _status(batch_id: int, finished: _core.Transfer | None) -> int:
    if finished is None:
        log.error("there is no batch %s, or its status has been taken already", batch_id)
    elif error := finished.error():
        log.error("batch %s failed: %s", batch_id, str(error))
    else:
        return 0
    return -1
