"""While a Mooncake engine waits out its predecessor, etcd is restored to that one's claim, and back.

The successor sees neither restore. The predecessor and its sender then lose touch with etcd.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import stile
from conftest import etcd_server, spawn  # noqa: F401
from engines import PAGE, Far, Near, Patient, Relay
from support import StillOpen, eventually, private_host


def test_a_replaced_engine_gets_no_write_after_two_restores(spawn, etcd_server, tmp_path):  # noqa: F811
    etcd, name = etcd_server.address, private_host()
    with Relay(etcd) as old_way, Relay(etcd) as new_way, ThreadPoolExecutor() as threads:
        near = Near("127.0.0.1", old_way.address)
        old = Far(spawn, name, old_way.address).register()
        old.name = name
        with_the_old_claim = etcd_server.back_up()
        eventually(lambda: near.write(old) == 0)

        def holder():
            return stile.Registry([f"http://{etcd}"]).list().get(name)

        old_holder = holder()
        assert old_holder
        old.process.freeze()
        successor = threads.submit(Far, spawn, name, new_way.address, kind=Patient)
        eventually(lambda: holder() not in (None, old_holder))
        time.sleep(1)  # Until the successor has begun to wait.
        old_way.refuse()
        new_way.refuse()
        etcd_server.stop()
        with_the_new_claim = shutil.copytree(tmp_path / "etcd", tmp_path / "later")
        etcd_server.start(with_the_old_claim)
        old_way.refuse(False)
        old.process.thaw()
        for _ in range(20):
            near.write(old)
            time.sleep(0.2)
        old_way.refuse()
        etcd_server.restore(with_the_new_claim)
        new_way.refuse(False)
        if successor.result() and near.write(old, PAGE) == 0:
            raise StillOpen("a write by name gave 0 in a replaced engine")
