"""An LMCache writer frees the pages that it has reserved at a peer, even across an outage.

They never expire, and LMCache sends their end only once. A bare repeat could end a later
reservation of the same keys. So each reservation has a ticket, which travels as one more key. If a
request fails, the writer repeats the ticket alone, which aborts what is left of that reservation.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from typing import Any

from ._patching import around

_TICKETS_MODEL = "stile-ticket"
_ANSWER_TIMEOUT_S, _RETRY_INTERVAL_S = 5.0, 1.0
_LONGEST_OUTAGE_S = 24 * 3600  # Then the peer is taken for dead.
_Call = Callable[..., Any]


class _Aborts:
    """A thread for each peer that is owed some. LMCache closes its own client in a long outage."""

    def __init__(self, send: _Call):
        self._send = send
        self._lock = threading.Lock()
        self._owed: dict[str, list[Any]] = {}  # Tickets, by the peer's URL.

    def add(self, ticket: Any, url: str, connect: _Call) -> None:
        with self._lock:
            if url not in self._owed:
                threading.Thread(target=self._deliver, args=(url, connect), daemon=True).start()
            self._owed.setdefault(url, []).append(ticket)

    def _deliver(self, url: str, connect: _Call) -> None:
        give_up_at = time.monotonic() + _LONGEST_OUTAGE_S
        while True:
            with self._lock:
                if not (tickets := self._owed[url].copy()) or time.monotonic() > give_up_at:
                    del self._owed[url]
                    return
            try:
                with contextlib.closing(connect()) as client:
                    self._send(client, tickets, [False] * len(tickets)).result(_ANSWER_TIMEOUT_S)
            except Exception:
                time.sleep(_RETRY_INTERVAL_S)
                continue
            with self._lock:
                del self._owed[url][: len(tickets)]


def guard_writer(module: Any) -> None:
    owner = module.P2PClient
    aborts = _Aborts(owner.p2p_finish_write)

    def relay(client: Any, ticket: Any, future: Any, adapt: _Call) -> Any:
        """A peer that lacks this guard answers for the ticket too, which `adapt` must cut off."""
        relayed = module.MessagingFuture()

        def on_answer(_future: Any) -> None:
            try:
                answer = future.result()
            except Exception as error:
                aborts.add(ticket, *client._stile_peer)
                relayed.set_exception(error)
            else:
                relayed.set_result(adapt(answer))

        future.add_done_callback(on_answer)
        return relayed

    @around(owner, "__init__")
    def make(self: Any, old: _Call, server_url: str, *rest: Any, **more: Any) -> None:
        old(server_url, *rest, **more)
        self._stile_peer = server_url, lambda: owner(server_url, *rest, **more)
        self._stile_tickets = {}  # By the keys that were granted.

    @around(owner)
    def p2p_reserve_write(self: Any, old: _Call, keys: list[Any], layout_desc: Any) -> Any:
        if not hasattr(self, "_stile_peer"):  # It was made before NIXL was imported.
            return old(keys, layout_desc)
        ticket = module.ObjectKey(os.urandom(32), _TICKETS_MODEL, 0)

        def note(addresses: list[Any]) -> list[Any]:
            if granted := tuple(key for key, at in zip(keys, addresses) if at.is_valid()):
                self._stile_tickets[granted] = ticket
            return addresses[: len(keys)]

        return relay(self, ticket, old([*keys, ticket], layout_desc), note)

    @around(owner)
    def p2p_finish_write(self: Any, old: _Call, keys: list[Any], succeeded: list[bool]) -> Any:
        if (ticket := getattr(self, "_stile_tickets", {}).pop(tuple(keys), None)) is None:
            return old(keys, succeeded)
        future = old([*keys, ticket], [*succeeded, False])
        return relay(self, ticket, future, lambda committed: committed[: len(keys)])


def guard_owner(module: Any) -> None:
    owner = module.P2PController
    reserved: dict[Any, list[Any]] = {}  # Keys, by ticket.

    @around(owner)
    def p2p_reserve_write(self: Any, old: _Call, keys: list[Any], layout_desc: Any) -> Any:
        if not keys or not _is_ticket(keys[-1]):
            return old(keys, layout_desc)
        addresses = old(keys[:-1], layout_desc)
        if granted := [key for key, at in zip(keys, addresses) if at.is_valid()]:
            reserved[keys[-1]] = granted
        return addresses

    @around(owner)
    def p2p_finish_write(self: Any, old: _Call, keys: list[Any], succeeded: list[bool]) -> Any:
        if not keys or not _is_ticket(keys[-1]):
            return old(keys, succeeded)
        left = [key for ticket in filter(_is_ticket, keys) for key in reserved.pop(ticket, ())]
        if left and not _is_ticket(keys[0]):
            return old(keys[:-1], succeeded[:-1])
        if left:
            old(left, [False] * len(left))
        return [False] * len(keys)


def _is_ticket(key: Any) -> bool:
    return bool(key.model_name == _TICKETS_MODEL)
