"""`with` for everything that can be closed."""

import abc
from typing import TypeVar

_Self = TypeVar("_Self", bound="Closing")


class Closing(abc.ABC):
    @abc.abstractmethod
    def close(self) -> None:
        """Closing twice does no harm."""

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
