"""Runs each linter on the files that are its to check."""

import argparse
import functools
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidy_cache

UNLINTED = Path("tests/gate/unlinted.txt")
BUILD = Path("build")
HEADERS = {".h", ".hpp"}
NATIVE = HEADERS | {".c", ".cpp"}
PYTHON = {".py", ".pyi"}

# A new module may use old ones, and libraries, that have no annotations.
MYPY = ["mypy", "--strict", "--follow-imports=silent", "--ignore-missing-imports"]
MYPY += ["--allow-untyped-calls", "--no-error-summary", f"--cache-dir={os.devnull}"]
TIDY = ["clang-tidy", "--quiet", "-p", BUILD, "--header-filter=.*"]


def every_file():
    for folder, folders, names in os.walk("."):
        folders[:] = [name for name in folders if name == ".ci" or not name.startswith(".")]
        if folder == ".":
            folders[:] = [name for name in folders if not re.fullmatch("build(-.*)?", name)]
        yield from (path for name in names if (path := Path(folder, name)).is_file())


def changed_since(revision):
    """Since HEAD parted from it, committed or not. None if git cannot say."""
    listings = (
        ["git", "diff", "-z", "--name-only", "--relative", "--merge-base", revision, "--"],
        ["git", "ls-files", "-z", "--others", "--exclude-standard"],
    )
    try:
        said = [subprocess.check_output(each, stderr=subprocess.DEVNULL) for each in listings]
    except (OSError, subprocess.CalledProcessError):
        return None
    return {Path(name) for name in b"".join(said).decode().split("\0")}


def is_shell_script(path):
    with open(path, "rb") as file:
        return path.suffix == ".sh" or re.match(rb"#!.*\b(ba)?sh\b", file.readline(80))


@functools.cache
def compiled_files():
    """With the ways in which each is compiled."""
    ways = {}
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        ways.setdefault(Path(os.path.relpath(os.path.realpath(entry["file"]))), []).append(entry)
    return ways


def includers(header, includes):
    """Every file that includes it, the most direct first."""
    found = [header]
    for file in found:
        spellings = {"/".join(file.parts[at:]) for at in range(len(file.parts) - 1)}
        for other, names in includes.items():
            is_neighbour = file.name in names and other.is_relative_to(file.parent)
            if (is_neighbour or names & spellings) and other not in found:
                found.append(other)
                yield other


def units_to_tidy(chosen, files, linted):
    """clang-tidy sees a header only through a file that is compiled, and one is enough."""
    compiled = compiled_files()
    units = [file for file in chosen if file in compiled]
    includes = {
        file: set(re.findall(r'#include [<"](.*)[>"]', file.read_text()))
        for file in files
        if file.suffix in NATIVE
    }
    for header in (file for file in chosen if file.suffix in HEADERS):
        if not set(units).isdisjoint(includers(header, includes)):
            continue
        if users := [file for file in includers(header, includes) if file in compiled]:
            units.append(min(users, key=lambda file: file not in linted))
    return units


def commands(chosen, linted):
    if native := [file for file in chosen if file.suffix in NATIVE]:
        yield ["clang-format", "--dry-run", "--Werror", *native]
    if scripts := [file for file in chosen if is_shell_script(file)]:
        yield ["shellcheck", "--external-sources", *scripts]

    chosen = [file for file in chosen if file in linted]
    if python := [file for file in chosen if file.suffix in PYTHON]:
        yield [sys.executable, "-m", "flake8", *python]
    # One at a time, since scripts in different folders may share a name.
    yield from ([sys.executable, "-m", *MYPY, file] for file in python if "tests" not in file.parts)


def passes(command):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    said = re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout.decode(errors="replace"))
    print(said, end="", flush=True)
    return done.returncode == 0


def is_tidy(path, linted):
    unit = tidy_cache.Unit(path, compiled_files()[path], TIDY, linted)
    if unit.has_passed():
        return True
    shown = [{"name": f"/{file}"} for file in linted if file.suffix in HEADERS or file == path]
    if passed := passes([*TIDY, f"--line-filter={json.dumps(shown)}", path]):
        unit.remember_pass()
    return passed


def main():
    parser = argparse.ArgumentParser(prog="./dev lint", description=__doc__)
    parser.add_argument("--since", metavar="REVISION", help="only what has changed since then")
    parser.add_argument("paths", metavar="PATH", nargs="*", help="only these files and folders")
    options = parser.parse_args()
    if absent := [path for path in options.paths if not os.path.exists(path)]:
        parser.error(f"there is no {absent[0]}")

    files = sorted(every_file())
    paths = [os.path.relpath(path) for path in options.paths or ["."]]
    chosen = [file for file in files if any(map(file.is_relative_to, paths))]
    if options.since and (changed := changed_since(options.since)) is not None:
        chosen = [file for file in chosen if file in changed]
    elif options.since:
        print(f"git cannot say what has changed since {options.since}, so every file may have.")

    linted = set(files) - set(map(Path, UNLINTED.read_text().splitlines()))
    units = units_to_tidy([file for file in chosen if file in linted], files, linted)
    # Long tests take longest, so they start first.
    units.sort(key=lambda file: ("tests" not in file.parts, -file.stat().st_size))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        others = pool.map(passes, commands(chosen, linted))
        tidied = pool.map(lambda unit: is_tidy(unit, linted), units)
        failures = [*others, *tidied].count(False)
    print(f"Lint of {len(chosen)} of {len(files)} files: {'FAILED' if failures else 'passed'}.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
