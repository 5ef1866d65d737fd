"""What owns something, and `with` for everything that can be closed."""

import abc
from typing import NoReturn, TypeVar

_Self = TypeVar("_Self", bound="Closing")
_Owner = TypeVar("_Owner", bound="Owner")


class Owner:
    """There is only one of it: a twin would end, or fail to see to, the work that both share."""

    __slots__ = ()

    def __copy__(self: _Owner) -> _Owner:
        return self

    def __reduce_ex__(self, protocol: object) -> NoReturn:
        raise TypeError(f"cannot pickle or deep-copy this {type(self).__name__}")


class Closing(Owner, abc.ABC):
    @abc.abstractmethod
    def close(self) -> None:
        """Closing twice does no harm."""

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
