"""The manual's settings and commands. package_test.py runs its programs."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

import stile
from support import PATIENCE_S, ROOT, eventually, run_program

COMMAND = str(Path(stile.__file__).parents[2] / "stile")
MANUAL = "\n".join(page.read_text() for page in (ROOT / "README.md", *ROOT.glob("docs/*.md")))


def blocks(language: str) -> list[str]:
    found = re.findall(rf"```{language}\n(.*?)```", MANUAL, re.S)
    assert found
    return found


def block_with(words: str, language: str) -> str:
    return next(block for block in blocks(language) if words in block)


def test_every_settings_file_is_accepted(tmp_path: Path) -> None:
    stile.ClusterKey.generate().save(tmp_path / "cluster.key")
    for settings in blocks("toml"):
        assert stile.Config.parse(settings, tmp_path).lanes


def test_every_command_line_has_only_flags_that_exist() -> None:
    lines = re.findall(r"^    (?:\$ |sudo )?stile (.*)", MANUAL, re.M)
    assert lines
    for name, *arguments in (shlex.split(line, comments=True) for line in lines):
        usage = subprocess.check_output([COMMAND, name, "--help"], text=True)
        assert f"stile {name}" in usage
        flags = {argument for argument in arguments if argument.startswith("-")}
        assert flags <= set(re.findall(r"-[\w-]+", usage)), name


@pytest.mark.parametrize("line_end", [b"\n", b"\r\n", b""])
def test_the_steps_rotate_the_key_of_a_running_node(tmp_path: Path, line_end: bytes) -> None:
    for name in "cluster.key", "new.key":
        subprocess.check_call([COMMAND, "keygen", tmp_path / name])
        (tmp_path / name).write_bytes((tmp_path / name).read_bytes().strip() + line_end)
    old, new = (stile.ClusterKey.load(tmp_path / name).id for name in ("cluster.key", "new.key"))
    owner = os.geteuid() or 65534  # Root must leave the file to the node's user.
    os.chown(tmp_path / "cluster.key", owner, -1)
    steps = block_with("new.key", "sh").splitlines()
    with stile.Node(stile.Config(key_file=tmp_path / "cluster.key")) as node:
        for step, keys in zip(steps, ([old, new], [new, old], [new]), strict=True):
            subprocess.check_call(["sh", "-c", step], cwd=tmp_path)
            eventually(lambda: list(node.snapshot().keys) == keys)
            assert os.stat(tmp_path / "cluster.key").st_mode & 0o077 == 0
            assert os.stat(tmp_path / "cluster.key").st_uid == owner


def test_the_steps_rotate_a_read_only_key(tmp_path: Path) -> None:
    for name in "cluster.key", "new.key":
        subprocess.check_call([COMMAND, "keygen", tmp_path / name])
        (tmp_path / name).chmod(0o400)
    new = (tmp_path / "new.key").read_bytes()
    # Root would write to the file in spite of its mode.
    as_a_user = [] if os.geteuid() else ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    for step in block_with("new.key", "sh").splitlines():
        subprocess.check_call([*as_a_user, "sh", "-c", step], cwd=tmp_path)
    assert os.listdir(tmp_path) == ["cluster.key"]
    assert (tmp_path / "cluster.key").read_bytes() == new
    assert os.stat(tmp_path / "cluster.key").st_mode & 0o777 == 0o400


def test_the_program_that_attaches_to_an_agent_gets_its_block(tmp_path: Path) -> None:
    socket = str(tmp_path / "inbox")
    command = [COMMAND, "agent", "--inbox", socket, "--inbox-slots", "1"]
    command += ["--region-file", socket + "r", "--control-socket", socket + "c"]
    program = block_with("Inbox.attach", "python").replace("/run/stile/inbox", socket)
    use = "import stile, sys\ndef use(data):\n    print(bytes(data))\n    sys.exit()\n"
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as agent:
        try:
            assert agent.stdout is not None
            address = agent.stdout.readline().strip().removeprefix("address=")
            with stile.Node() as node, stile.Outbox(node, address, deadline=PATIENCE_S) as outbox:
                outbox.send(b"a block").wait()
            assert "a block" in run_program(use + program)
        finally:
            agent.terminate()
