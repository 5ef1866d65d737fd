"""Finding the `mmap` that some bytes lie in, when whatever lent them will not say.

A torch tensor over a mapping neither names it nor borrows it. So the mapping can be closed, as a
SharedMemory is when it is dropped, and the next one takes its addresses while a put reads them.
"""

import gc
import mmap
import sys
import traceback
import weakref
from collections.abc import Iterator

from . import _core

_known: weakref.WeakValueDictionary[int, mmap.mmap] = weakref.WeakValueDictionary()


def mapping_under(memory: _core.Memory) -> mmap.mmap | None:
    """The open mapping that holds the first of those bytes, if Python has one."""
    mappings = (mapping for each in _known.valuerefs() if (mapping := each()) is not None)
    return next(filter(memory.begins_in, mappings), None)


def _note(mapping: mmap.mmap) -> None:
    _known[id(mapping)] = mapping


def _note_all() -> None:
    """Each new mapping as it is made, and those that exist by one search of the heap."""
    kinds: list[type] = [mmap.mmap]
    for kind in kinds:
        kinds.extend(kind.__subclasses__())
    _core.after_new(kinds, _note)
    for each in _reachable() if _heap_is_frozen() else gc.get_referrers(*kinds):
        if issubclass(type(each), mmap.mmap):
            _note(each)


def _heap_is_frozen() -> bool:
    """Some versions of Python freeze a few objects of their own, so the count does not tell."""
    return gc.get_freeze_count() > 0 and all(it is not sys.modules for it in gc.get_referrers(sys))


def _reachable() -> Iterator[object]:
    """The collector lists no frozen object, but it does say what any object refers to."""
    level: list[object] = [sys.modules, *gc.get_objects()]
    for frame in sys._current_frames().values():
        level.extend(each.f_locals for each, _ in traceback.walk_stack(frame))
    seen: set[int] = set()
    while new := {id(it): it for it in level if id(it) not in seen and gc.is_tracked(it)}:
        seen.update(new)
        yield from new.values()
        level = gc.get_referents(*new.values())


_note_all()
