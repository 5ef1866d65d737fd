"""What a search takes from etcd and from the peer must be of one process."""

import stile
from engines import Far, Near
from stile.mooncake import _search
from support import private_host


class Outdated:
    """An engine whose answer from etcd is of the process before the one that has the ports."""

    def __init__(self, engine, old):
        self._engine, self._old = engine, old

    def find_holder(self, node, name):
        self.peer = self._engine.find_holder(node, name).peer
        return self

    def __getattr__(self, name):
        return getattr(self._old if name in ("incarnation", "standing") else self._engine, name)


def test_a_restart_during_a_search_fails_it_and_not_every_later_call(spawn, etcd, monkeypatch):
    near, name, holders = Near("127.0.0.1", f"etcd://{etcd}"), private_host(), []
    look = _search.look

    def look_late(node, engine, *arguments):
        if holders:
            return look(node, Outdated(engine, holders[0]), *arguments)
        holders.append(engine.find_holder(node._core, name))
        raise stile.PeerRestarted("the search was held up")

    monkeypatch.setattr(_search, "look", look_late)
    old = Far(spawn, name, etcd)
    assert near.engine.send_probe(name) == -1
    old.process.kill()
    new = Far(spawn, name, etcd).register()
    new.name = name
    assert near.engine.send_probe(name) == -1

    monkeypatch.undo()
    assert near.engine.send_probe(name) == near.write(new) == 0
