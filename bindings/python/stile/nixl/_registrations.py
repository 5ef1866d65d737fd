"""Keeps a tensor's memory for as long as peers can reach it."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from .. import _core, _storages
from .._errors import Error
from .._mappings import mapping_under
from ._descriptors import Descriptors
from ._errors import nixlInvalidParamError

Place = tuple[int, int]  # An address and a size.


@dataclass
class _Kept:
    times: int = 0
    owners: list[object] = field(default_factory=list)


class Registrations:
    """One place may be registered many times. Its owners are kept until the last has ended."""

    def __init__(self) -> None:
        self.kept: dict[Place, _Kept] = {}

    def add(self, descs: Descriptors, register: Callable[[_core.Integers], None]) -> None:
        """It keeps them first, so that an interrupt cannot leave freed memory registered."""
        places = list(_places(descs))
        of_tensors = {at: _owners(tensor, places[at]) for at, tensor in descs._tensors.items()}
        for index, place in enumerate(places):
            owners = of_tensors.get(index, [])
            fresh = _Kept()
            kept = self.kept.setdefault(place, fresh)
            kept.times += 1
            kept.owners = kept.owners or owners
        try:
            register(descs._rows)
        except Error:
            self.remove(descs)
            raise

    def remove(self, descs: Descriptors) -> None:
        """Once they have been deregistered."""
        for place in _places(descs):
            if (kept := self.kept.get(place)) is None:
                continue
            kept.times -= 1
            if kept.times == 0:
                self.kept.pop(place, None)


def _places(descs: Descriptors) -> Iterator[Place]:
    return ((descs[index][0], descs[index][1]) for index in range(descs.descCount()))


def _owners(tensor: Any, place: Place) -> list[object]:
    """A tensor does not borrow the mapping that it lies in, so that could be closed under it."""
    owners: list[object] = [tensor, _storages.lock(tensor)]
    if tensor.data_ptr() != place[0]:
        owners.clear()  # A traceback must not keep it locked.
        raise nixlInvalidParamError("a tensor has moved since its descriptor was made")
    mapping = mapping_under(_core.Memory.at(*place, True)) if tensor.get_device() < 0 else None
    return owners if mapping is None else [*owners, _core.Memory.of_buffer(mapping)]
