"""Memory that one target opens to one thread of one origin, and bytes that say who wrote them.

It is a mapped file, which the origin maps too, only to look. Each registration of it is a window.
The memory and its address stay the same from one window to the next, and from a process to its
replacement, so whatever comes late finds something to spoil.
"""

import ctypes
import mmap
import os

import numpy as np

KINDS = ("engine-a", "engine-b", "plain")  # The first two share the engine's link to a peer.
SLOTS, SLOT_WORDS = 4, 1 << 17
WORDS, WORD_BYTES = SLOTS * SLOT_WORDS, 8
BLANK, SCRIBBLE = 0, 1  # Other stamps name a transfer.

# A page of notices comes first. Of these, only the counter is registered.
WINDOW, GUEST, RENEWAL_WANTED, CONSUMED, COUNTER, DATA_KEY, COUNTER_KEY, STAMPS = range(8)
NOTICE_BYTES = mmap.PAGESIZE
FILE_BYTES = NOTICE_BYTES + WORDS * WORD_BYTES

_POSITIONS = np.random.default_rng(0).integers(1 << 64, size=WORDS, dtype=np.uint64)
_MAP_FIXED_NOREPLACE = 0x100000


def slot(number):
    return slice(number % SLOTS * SLOT_WORDS, (number % SLOTS + 1) * SLOT_WORDS)


def painted(stamp, part=slice(None)):
    return _POSITIONS[part] ^ np.uint64(stamp)


def paint(words, stamp, part=slice(None)):
    np.bitwise_xor(_POSITIONS[part], np.uint64(stamp), out=words[part])


def holds(words, stamp, *parts):
    return all(np.array_equal(words[part], painted(stamp, part)) for part in parts)


def stamps_in(words):
    """Lone words are passed over, since a put that is cut short may leave half of one."""
    stamps = words ^ _POSITIONS
    paired = stamps[1:] == stamps[:-1]
    paired[1:] &= ~paired[:-1]
    return np.unique(stamps[1:][paired]).tolist()


def engine_address(origin, kind):
    return (1 << 44) + ((origin * len(KINDS) + KINDS.index(kind)) << 30)


class Memory:
    def __init__(self, file):
        self._file = file
        with open(file, "r+b") as opened:
            self._inode = os.fstat(opened.fileno()).st_ino
            mapping = mmap.mmap(opened.fileno(), FILE_BYTES)
        self.notices = np.frombuffer(mapping, np.uint64, NOTICE_BYTES // WORD_BYTES)
        self.words = np.frombuffer(mapping, np.uint64, WORDS, NOTICE_BYTES)

    @classmethod
    def create(cls, file):
        draft = file.with_suffix(".draft")
        draft.write_bytes(bytes(FILE_BYTES))
        draft.rename(file)
        return cls(file)

    @property
    def window(self):
        """Zero between windows. What was seen in the words counts if this is still the same."""
        return int(self.notices[WINDOW])

    def replaced(self):
        return self._file.stat().st_ino != self._inode

    def map_words_at(self, address):
        call = ctypes.CDLL(None).mmap
        call.restype = ctypes.c_void_p
        call.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
        rights, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED_NOREPLACE
        with open(self._file, "r+b") as file:
            mapped = call(address, self.words.nbytes, rights, flags, file.fileno(), NOTICE_BYTES)
        if mapped != address:
            raise OSError(f"address {address:#x} is taken")
