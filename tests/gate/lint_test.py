"""The real linters are run on a small tree, which has the project's settings."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MISNAMED = "inline void Misnamed() {}\n"
UNUSED_IMPORT = "import os\n"
UNTYPED = "def same(value):\n    return value\n"


@pytest.fixture
def lint(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / ".cache"))

    def run(files, *arguments, unlinted=(), flags=()):
        settings = (".clang-format", ".clang-tidy", ".flake8", "tests/.clang-tidy")
        files = {name: (ROOT / name).read_text() for name in settings} | files
        files = {**files, "tests/gate/unlinted.txt": "\n".join(unlinted), "build/a.py": "import os"}
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)
        compiled = [
            {"directory": str(tmp_path), "file": file, "arguments": ["c++", *flags, "-c", file]}
            for file in map(str, tmp_path.rglob("*.cpp"))
        ]
        (tmp_path / "build/compile_commands.json").write_text(json.dumps(compiled))
        command = [sys.executable, "-B", ROOT / "tests/gate/lint.py", *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    return run


@pytest.mark.parametrize(
    ("name", "text", "finding"),
    [
        ("src/a.cpp", MISNAMED, "readability-identifier-naming"),
        ("tests/a_test.cpp", MISNAMED, "readability-identifier-naming"),
        ("src/a.hpp", "int  spaced;\n", "clang-format"),
        ("tests/a_test.py", UNUSED_IMPORT, "F401"),
        ("bench/a.py", UNTYPED, "no-untyped-def"),
        ("tools/script", "#!/bin/sh\nrm $1\n", "SC2086"),
    ],
)
def test_a_fault_in_a_new_file_fails_the_run(lint, name, text, finding):
    done = lint({name: text})
    assert done.returncode == 1
    assert finding in done.stdout


def test_tests_need_no_annotations(lint):
    assert lint({"tests/a.py": UNTYPED, "bindings/python/tests/a.py": UNTYPED}).returncode == 0


def test_listed_files_are_left_alone_even_if_a_new_one_includes_them(lint):
    old = {"tests/old.cpp": MISNAMED, "tests/tools/old.hpp": MISNAMED, "bench/a.py": UNUSED_IMPORT}
    done = lint({**old, "tests/tools/new.cpp": '#include "old.hpp"\n'}, unlinted=old)
    assert done.returncode == 0, done.stdout


def test_a_new_header_is_checked_even_if_only_a_listed_file_includes_it(lint):
    old = {"tests/old.cpp": '#include "new.hpp"\nvoid Older() {}\n'}
    done = lint({**old, "tests/new.hpp": MISNAMED}, unlinted=old)
    assert done.returncode == 1
    assert "Misnamed" in done.stdout and "Older" not in done.stdout


def test_what_has_passed_clang_tidy_is_not_given_to_it_again_and_what_has_failed_is(
    lint, tmp_path, monkeypatch
):
    spy, log = tmp_path / ".bin/clang-tidy", tmp_path / "build/log"
    spy.parent.mkdir()
    spy.write_text(f'#!/bin/sh\necho "$@" >>{log}\nexec {shutil.which("clang-tidy")} "$@"\n')
    spy.chmod(0o755)
    monkeypatch.setenv("PATH", str(spy.parent), prepend=os.pathsep)
    for _ in range(2):
        assert lint({"src/good.cpp": "", "src/bad.cpp": MISNAMED}).returncode == 1
    checked = sorted(line.split()[-1] for line in log.read_text().splitlines())
    assert checked == ["src/bad.cpp", "src/bad.cpp", "src/good.cpp"]


@pytest.mark.parametrize(
    ("files", "excuse"),
    [
        ({"src/a.hpp": ""}, {}),
        ({"src/a.hpp": MISNAMED.replace("\n", "  // NOLINT\n")}, {}),
        ({".clang-tidy": "Checks: '-*,performance-*'\n"}, {}),
        ({}, {"flags": ["-DHIDDEN"]}),
        ({}, {"unlinted": ["src/a.hpp"]}),
    ],
)
def test_a_pass_is_forgotten_when_anything_that_it_rested_on_changes(lint, files, excuse):
    faulty = {"src/a.cpp": '#ifndef HIDDEN\n#include "a.hpp"\n#endif\n', "src/a.hpp": MISNAMED}
    assert lint(faulty | files, **excuse).returncode == 0
    assert "Misnamed" in lint(faulty).stdout


def test_only_what_has_changed_is_checked_if_git_can_say_what_has(lint, tmp_path):
    first = {"a.py": UNUSED_IMPORT, "src/a.cpp": '#include "a.hpp"\n', "src/a.hpp": ""}
    assert "a.py:1" in lint(first, "--since", "before").stdout

    git = ["git", "-C", tmp_path, "-c", "user.name=Test", "-c", "user.email=test@example.invalid"]
    for step in ("init -b before", "add .", "commit --no-gpg-sign -m First"):
        subprocess.run([*git, *step.split()], check=True)
    said = lint({"b.py": UNUSED_IMPORT, "src/a.hpp": MISNAMED}, "--since", "before").stdout
    assert "b.py:1" in said and "Misnamed" in said and "a.py" not in said
