"""Several cluster keys, key files and STILE_KEY_FILE."""

import pickle
from pathlib import Path

import pytest

import stile
from stile import ClusterKey, Config
from support import run_program


def test_a_node_takes_every_key_of_its_file_and_can_be_given_others(tmp_path: Path) -> None:
    old, new = ClusterKey.generate(), ClusterKey.generate()
    (tmp_path / "keys").write_text(f"{old.secret.hex()}\n{new.secret.hex()}\n")
    for config in Config(key_file=tmp_path / "keys"), Config.parse("key_file = 'keys'", tmp_path):
        with stile.Node(config) as node:
            assert node.snapshot().keys == (old.id, new.id)
            node.set_keys([new])
            assert node.snapshot().keys == (new.id,)
            with pytest.raises(stile.Error, match="1 to 8 keys"):
                node.set_keys([])


def test_the_variable_gives_a_key_to_a_node_that_has_none(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    key = ClusterKey.generate()
    key.save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    with stile.Node() as node:
        assert node.snapshot().keys == (key.id,)


def test_settings_from_before_a_rotation_give_another_process_the_new_key(tmp_path: Path) -> None:
    ClusterKey.generate().save(tmp_path / "key")
    config = pickle.dumps(Config.parse("key_file = 'key'", tmp_path))
    new = ClusterKey.generate()
    (tmp_path / "key").write_text(new.secret.hex())
    program = f"import pickle, stile\nprint(*stile.Node(pickle.loads({config!r})).snapshot().keys)"
    assert run_program(program).split() == [new.id]


def test_also_if_the_file_is_missing_when_that_process_starts(tmp_path: Path) -> None:
    ClusterKey.generate().save(tmp_path / "key")
    config = pickle.dumps(Config.parse("key_file = 'key'", tmp_path))
    (tmp_path / "key").unlink()
    program = f"""
import pickle, time, stile
config, new = pickle.loads({config!r}), stile.ClusterKey.generate()
node, began = stile.Node(config), time.monotonic()
new.save(config.key_file)
while node.snapshot().keys != (new.id,) and time.monotonic() < began + 30:
    time.sleep(0.05)
print(node.snapshot().keys == (new.id,))
"""
    assert run_program(program).split() == ["True"]
