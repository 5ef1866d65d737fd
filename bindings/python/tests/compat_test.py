"""What the folder of `stile.compat` does for Mooncake's modules, and for a stand-in of LMCache."""

import os
import subprocess
import sys
import time
from types import SimpleNamespace as Record

import pytest
import stile.compat
from stile.compat import _lmcache


def test_mooncakes_other_modules_are_found_and_get_stile(tmp_path):
    (package := tmp_path / "mooncake").mkdir()
    for name in ("__init__", "engine"):
        (package / f"{name}.py").touch()
    (package / "connector.py").write_text("from mooncake.engine import TransferEngine")
    path = f"{stile.compat.folder()}:{tmp_path}:{os.environ['PYTHONPATH']}"
    command = [sys.executable, "-c", "import mooncake.connector"]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": path}, check=True)


@pytest.mark.parametrize("can_cancel", [True, False])
def test_lmcache_frees_no_page_of_a_transfer_that_still_runs(can_cancel):
    events = []
    task = Record(deadline=0, failed=False, read_task_id="read", reserved_keys=["key"])

    class Adapter:
        _load_tasks = {1: task}
        _req_client = Record(p2p_finish_write=lambda *_: events.append("freed"))
        _tc_client = Record(cancel=lambda at: not events.append(at)) if can_cancel else None

        def query_load_result(self, task_id):
            return "failed" if task.failed or time.monotonic() > task.deadline else None

        def _check_write(self, task, transfer, now):
            return "failed" if now > task.deadline else None

    _lmcache.guard(Record(P2PL2Adapter=Adapter, L2StoreResult=lambda *_: "failed"))
    results = {Adapter().query_load_result(1), Adapter()._check_write(task, "write", 1)}
    expected = ({"failed"}, ["read", "write", "freed"]) if can_cancel else ({None}, [])
    assert (results, events) == expected
