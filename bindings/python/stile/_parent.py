"""What the objects that a node makes need of it. They import this, and never `_node`."""

from ._closing import Closing
from ._core import Bell, Transfers
from ._core import Node as CoreNode
from ._errors import Closed


class Parent(Closing):
    """The base of Node."""

    _core: CoreNode
    _bell: Bell
    _transfers: Transfers
    _dependents: set[Closing]

    def _adopt(self, dependent: Closing) -> None:
        """It is closed with the node, even if another thread is closing that just now."""
        self._dependents.add(dependent)
        if self._core.closed():
            dependent.close()
            raise Closed("the node has been closed")


def expect_node(node: Parent) -> Parent:
    """Returns `node`, or says what it should have been."""
    if not isinstance(node, Parent):
        raise TypeError(f"expected Node, not {type(node).__name__}")
    return node
