"""The package as others meet it: its types, its documents, its example and its installation."""

import ast
import graphlib
import inspect
import os
import re
import subprocess
import sys
import tarfile
import venv
from pathlib import Path

import stile
import stile.mooncake
import stile.nixl
from support import ROOT, run_program

BINDING = ROOT / "bindings/python"


def run(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_the_package_passes_strict_type_checking(tmp_path):
    run(sys.executable, "-m", "mypy", "--strict", "--cache-dir", tmp_path, "stile", cwd=BINDING)


def test_the_stubs_match_the_modules(tmp_path):
    allowed = Path(__file__).with_name("stubtest_allowlist.txt")
    run(sys.executable, "-m", "mypy.stubtest", "stile._core", "--allowlist", allowed, cwd=tmp_path)


def test_no_modules_import_each_other():
    def siblings_imported_by(file):
        for line in ast.walk(ast.parse(file.read_text())):
            if isinstance(line, ast.ImportFrom) and line.level == 1:
                yield from [line.module] if line.module else (each.name for each in line.names)

    order = []
    for package in BINDING.glob("stile/**/"):
        imports = {file.stem: set(siblings_imported_by(file)) for file in package.glob("*.py")}
        order += graphlib.TopologicalSorter(imports).static_order()  # It raises at a circle.
    assert order.index("_batches") < order.index("engine")
    assert order.index("_endpoint") < order.index("_node")


def test_everything_public_has_a_docstring():
    for module in (stile, stile.mooncake, stile.nixl):
        for kind in (getattr(module, name) for name in module.__all__):
            assert vars(kind)["__doc__"] if isinstance(kind, type) else kind.__doc__, kind
            for name, member in inspect.getmembers(kind):
                if not name.startswith("_") and inspect.isfunction(getattr(member, "fget", member)):
                    assert inspect.getdoc(member), member


def test_the_code_in_the_documents_runs():
    pages = "start", "python", "mooncake", "nixl", "grants", "transfers", "priority", "diagnosis"
    for document in ("README.md", *(f"docs/{page}.md" for page in pages)):
        blocks = re.findall(r"```python\n(.*?)```", (ROOT / document).read_text(), re.S)
        assert blocks
        run_program("\n".join(blocks))


def test_the_example_survives_a_dead_lane_and_a_cancelled_request():
    output = run(sys.executable, ROOT / "examples/prefill_decode.py")
    assert "cancelled request was refused: bad_key" in output
    assert output.endswith("every page was right\n")


def test_the_benchmark_runs_and_checks_its_blocks():
    options = "--seconds", "0.2", "--ring-mib", "32"
    assert "wrong=0" in run(sys.executable, ROOT / "bench/python_pair.py", *options)


def test_the_benchmark_of_transfers_runs_and_checks_its_pages():
    options = "--seconds", "0", "--rounds", "1"
    assert "pull" in run(sys.executable, ROOT / "bench/python_transfers.py", *options)


def test_the_benchmark_of_mooncake_senders_runs_and_checks_its_slices():
    options = "--slices", "1000", "--calls", "1"
    assert "wrong=0" in run(sys.executable, ROOT / "bench/python_mooncake.py", *options)


def test_pip_installs_the_source_archive_without_downloading_anything(tmp_path):
    make = "import backend, sys; print(backend.build_sdist(sys.argv[1]))"
    name = run(sys.executable, "-c", make, tmp_path, cwd=BINDING / "packaging").strip()
    with tarfile.open(tmp_path / name) as archive:
        archive.extractall(tmp_path)
    venv.create(tmp_path / "venv", with_pip=True)
    python = tmp_path / "venv/bin/python", "-I"
    source = tmp_path / name.removesuffix(".tar.gz")
    # It compiles on every core, beside other tests. Under one folder, ccache knows the files again.
    cached = {**os.environ, "TMPDIR": str(tmp_path), "CCACHE_BASEDIR": str(tmp_path)}
    install = "-m", "pip", "install", "--no-index", "--no-cache-dir", "."
    run("nice", "-n", "19", *python, *install, cwd=source, env=cached)
    use = """if True:
        import importlib.metadata, stile, stile.mooncake
        node = stile.Node()
        node.connect(node.address).add(node.register(bytearray(8)).handle.at(0), 1).wait()
        print(importlib.metadata.version("stile"), stile.__file__)
    """
    version, file = run(*python, "-c", use).split()
    assert version == stile.__version__
    assert version in run(tmp_path / "venv/bin/stile", "--version")
    assert Path(file).is_relative_to(tmp_path) and Path(file).with_name("py.typed").exists()
