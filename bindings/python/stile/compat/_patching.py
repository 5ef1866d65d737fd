"""Changes to another project's classes."""

import functools
import sys
from collections.abc import Callable
from importlib.machinery import PathFinder
from typing import Any


def around(owner: Any, name: str = "") -> Callable[[Callable[..., Any]], None]:
    """Replaces the method of that name, or the function's. That gets `self`, then the old one."""

    def replace(new: Callable[..., Any]) -> None:
        old = getattr(owner, name or new.__name__)

        @functools.wraps(old)
        def method(self: Any, *arguments: Any, **keywords: Any) -> Any:
            return new(self, functools.partial(old, self), *arguments, **keywords)

        setattr(owner, name or new.__name__, method)

    return replace


def when_imported(name: str, change: Callable[[Any], None]) -> None:
    """Gives the module to `change`, now or as soon as it has been imported."""
    if name in sys.modules:
        return change(sys.modules[name])

    class Finder:
        def find_spec(self, wanted: str, path: Any = None, target: Any = None) -> Any:
            spec: Any = PathFinder.find_spec(wanted, path) if wanted == name else None
            if spec is not None:
                run = spec.loader.exec_module

                def run_and_change(module: Any) -> None:
                    run(module)
                    change(module)

                spec.loader.exec_module = run_and_change
            return spec

    sys.meta_path.insert(0, Finder())
