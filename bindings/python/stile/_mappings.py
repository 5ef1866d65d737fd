"""Finding the `mmap` that some bytes lie in, when whatever lent them will not say.

A torch tensor over a mapping neither names it nor borrows it. So the mapping can be closed, as a
SharedMemory is when it is dropped, and the next one takes its addresses while a put reads them.
"""

import gc
import mmap
import sys
import weakref

from . import _core

# The mappings that the last search of the heap found, and the references to their classes that
# those did not account for. Every instance refers to its class, so a new mapping changes that
# number, and only then is the heap searched again. It is one value, for the sake of threads.
_found: tuple[list[weakref.ref[mmap.mmap]], int] = [], -1


def mapping_under(memory: _core.Memory) -> mmap.mmap | None:
    """The open mapping that holds the first of those bytes, if Python has one."""
    global _found
    known, other_references = _found
    mappings = [mapping for each in known if (mapping := each()) is not None]
    holder = next(filter(memory.begins_in, mappings), None)
    if holder is not None:
        return holder
    references = sum(map(sys.getrefcount, _with_subclasses(mmap.mmap)))
    if references - len(mappings) == other_references:
        return None
    referrers = gc.get_referrers(*_with_subclasses(mmap.mmap))
    mappings = [each for each in referrers if issubclass(type(each), mmap.mmap)]
    _found = [weakref.ref(each) for each in mappings], references - len(mappings)
    return next(filter(memory.begins_in, mappings), None)


def _with_subclasses(kind: type) -> list[type]:
    kinds = [kind]
    for each in kinds:
        kinds.extend(each.__subclasses__())
    return kinds
