"""Finding the `mmap` that some bytes lie in, when whatever lent them will not say.

A torch tensor over a mapping neither names it nor borrows it. So the mapping can be closed, as a
SharedMemory is when it is dropped, and the next one takes its addresses while a put reads them.
"""

import gc
import mmap
import weakref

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
    for each in gc.get_referrers(*kinds):
        if issubclass(type(each), mmap.mmap):
            _note(each)


_note_all()
