"""What pip calls to build Stile (PEP 517): run CMake, and zip what it leaves in python/.

CMake already makes the whole package, so a general backend would add nothing but a download.
"""

import base64
import hashlib
import importlib.util
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
SOURCES = "CMakeLists.txt pyproject.toml bindings/python docs include src tools".split()
SYSTEM_PYBIND11 = ["/usr/include/pybind11", "/usr/local/include/pybind11"]
SYSTEM_CLI11 = ["/usr/include/CLI", "/usr/local/include/CLI"]

PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
VERSION = re.search(r"project\(stile VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1]
STEM = f"{PROJECT['name']}-{VERSION}"


def get_requires_for_build_wheel(config_settings=None):
    requires = []
    if not shutil.which("cmake"):
        requires.append("cmake>=3.25")
    if not any(map(os.path.isdir, SYSTEM_PYBIND11)):
        requires.append("pybind11>=2.10")
    return requires


def prepare_metadata_for_build_wheel(metadata_directory, config_settings=None):
    folder = Path(metadata_directory, f"{STEM}.dist-info")
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "METADATA").write_text(_metadata(), encoding="utf-8")
    (folder / "WHEEL").write_text(
        f"Wheel-Version: 1.0\nGenerator: stile\nRoot-Is-Purelib: false\nTag: {_tag()}\n"
    )
    return folder.name


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    name = f"{STEM}-{_tag()}.whl"
    with tempfile.TemporaryDirectory(prefix="stile-wheel-") as build:
        _compile(build)
        contents = Path(build, "python")
        if _has_command():
            scripts = contents / f"{STEM}.data" / "scripts"
            scripts.mkdir(parents=True)
            shutil.copy(Path(build, "stile"), scripts)
        record = f"{prepare_metadata_for_build_wheel(contents)}/RECORD"
        lines = []
        with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
            for file in sorted(filter(Path.is_file, contents.rglob("*"))):
                data, inside = file.read_bytes(), file.relative_to(contents)
                digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=")
                lines.append(f"{inside},sha256={digest.decode()},{len(data)}\n")
                wheel.write(file, inside)
            wheel.writestr(record, "".join(lines) + f"{record},,\n")
    return name


def build_sdist(sdist_directory, config_settings=None):
    name = f"{STEM}.tar.gz"
    with tarfile.open(Path(sdist_directory, name), "w:gz") as archive:
        for source in SOURCES:
            archive.add(ROOT / source, f"{STEM}/{source}", filter=_without_caches)
        with tempfile.TemporaryDirectory() as scratch:
            folder = prepare_metadata_for_build_wheel(scratch)
            archive.add(Path(scratch, folder, "METADATA"), f"{STEM}/PKG-INFO")
    return name


def _compile(build):
    settings = {
        "CMAKE_BUILD_TYPE": "Release",
        "CMAKE_CXX_FLAGS_RELEASE": "-O2",
        "CMAKE_REQUIRE_FIND_PACKAGE_Python": "ON",
        "CMAKE_REQUIRE_FIND_PACKAGE_pybind11": "ON",
        "Python_EXECUTABLE": sys.executable,
        "STILE_BUILD_BENCH": "OFF",
        "STILE_BUILD_COMMAND": "ON" if _has_command() else "OFF",
        "STILE_BUILD_SIM": "OFF",
        "STILE_INSTALL": "OFF",
    }
    for binding in ROOT.glob("bindings/*/CMakeLists.txt"):
        name = binding.parent.name
        settings[f"STILE_BINDING_{name.upper()}"] = "ON" if name == "python" else "OFF"
    if pybind11 := importlib.util.find_spec("pybind11"):
        settings["pybind11_ROOT"] = Path(pybind11.origin).parent
    generator = ["-G", "Ninja"] if shutil.which("ninja") else []
    definitions = [f"-D{name}={value}" for name, value in settings.items()]
    subprocess.run(["cmake", "-S", ROOT, "-B", build, *generator, *definitions], check=True)

    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or str(len(os.sched_getaffinity(0)))
    targets = ["stile_python", "stile_command"] if _has_command() else ["stile_python"]
    subprocess.run(["cmake", "--build", build, "--target", *targets, "-j", jobs], check=True)


def _has_command() -> bool:
    """The package works without the `stile` command, which alone needs CLI11."""
    return any(map(os.path.isdir, SYSTEM_CLI11))


def _metadata():
    return (
        f"Metadata-Version: 2.1\nName: {PROJECT['name']}\nVersion: {VERSION}\n"
        f"Summary: {PROJECT['description']}\nRequires-Python: {PROJECT['requires-python']}\n"
        "Description-Content-Type: text/markdown\n\n"
    ) + (ROOT / PROJECT["readme"]).read_text(encoding="utf-8")


def _tag():
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    platform = re.sub(r"[-.]", "_", sysconfig.get_platform())
    return f"{python}-{python}{sys.abiflags}-{platform}"


def _without_caches(member):
    return None if "__pycache__" in member.name else member
