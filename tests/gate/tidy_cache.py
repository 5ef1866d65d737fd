"""Remembers what clang-tidy has passed, as ccache remembers what has been compiled.

A pass is an empty file, named by a hash of all that the verdict depends on. Checkouts share them.
"""

import functools
import hashlib
import os
import shlex
import shutil
import subprocess
from pathlib import Path

FOLDER = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "stile", "tidy")


def _digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


_system_digest = functools.cache(_digest)


def _arguments(entry):
    """Of an entry in compile_commands.json, without the file that they would write."""
    arguments = list(entry.get("arguments") or shlex.split(entry["command"]))
    if "-o" in arguments:
        del arguments[(at := arguments.index("-o")) : at + 2]
    return arguments


def _inputs(entry):
    """The source and every header that it includes."""
    rule = subprocess.check_output(
        [*_arguments(entry), "-M"], cwd=entry["directory"], stderr=subprocess.DEVNULL, text=True
    )
    names = rule.replace("\\\n", " ").replace("\\ ", "\0").split()[1:]
    return [Path(entry["directory"], name.replace("\0", " ")) for name in names]


class Unit:
    """A source, in all the ways that it is compiled. Only findings in `linted` files count."""

    def __init__(self, path, entries, options, linted):
        self._root = Path.cwd()
        self._linted = linted
        self._settings = [*map(str, options), *(word for e in entries for word in _arguments(e))]
        self._files = [Path(shutil.which(options[0]))]
        self._files += filter(Path.exists, (self._root / up / ".clang-tidy" for up in path.parents))
        try:
            self._files += [file for entry in entries for file in _inputs(entry)]
            self._record = self._name_record()
        except (OSError, subprocess.CalledProcessError):
            self._record = None  # clang-tidy will say what is wrong.

    def has_passed(self):
        return self._record is not None and self._record.exists()

    def remember_pass(self):
        """Not if a file has been edited meanwhile."""
        try:
            if self._record == self._name_record():
                FOLDER.mkdir(parents=True, exist_ok=True)
                self._record.touch()
        except OSError:
            pass  # It will be checked again.

    def _name_record(self):
        facts = [word.replace(str(self._root), ".") for word in self._settings]
        ours = f"{self._root}/"
        for file in self._files:
            if str(file).startswith(ours):
                name = Path(os.path.relpath(file))
                facts.append(f"{name} {name in self._linted} {_digest(file)}")
            else:
                facts.append(_system_digest(file))
        return FOLDER / hashlib.sha256("\0".join(facts).encode()).hexdigest()
