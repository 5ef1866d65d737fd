"""Tensors that other threads, and forked children, move into shared memory."""

import threading
import time
from typing import Any

import pytest
import stile
import torch
import torch.multiprocessing
from stile import nixl
from support import MIB, PATIENCE_S, run_program


@pytest.mark.parametrize("is_the_first_loan", [False, True])
def test_a_loan_waits_for_a_share_that_has_begun(is_the_first_loan: bool) -> None:
    source = f"""
        import stile, threading, torch
        node, tensor = stile.Node(), torch.zeros(1 << 20, dtype=torch.uint8)
        if not {is_the_first_loan}:
            stile.PagePool(torch.zeros(8), 8)
        has_begun, is_lent = threading.Event(), threading.Event()
        class Gate:
            def __enter__(self):
                has_begun.set()
                is_lent.wait(0.5)
            def __exit__(self, *_):
                pass
        torch.storage._share_memory_lock = Gate()
        sharer = threading.Thread(target=lambda: tensor.untyped_storage()._share_fd_cpu_())
        sharer.start()
        has_begun.wait()
        region = node.register(tensor)
        is_lent.set()
        sharer.join()
        node.connect(node.address).put(b"7", region.handle.at(4096)).wait()
        assert tensor.is_shared() and tensor[4096] == ord("7")
    """
    run_program(source)


@pytest.mark.parametrize("take", ["tensor.numpy()", "numpy.asarray(tensor[8:])"])
def test_a_view_that_is_taken_during_a_loan_keeps_its_tensor_in_place(take: str) -> None:
    source = f"""
        import numpy, pickle, pytest, stile, torch
        node, tensor, other = stile.Node(), torch.ones(1024), torch.ones(1024)
        with node.register(tensor), node.register(other):
            view, part = {take}, other[8:]
        with pytest.raises(RuntimeError, match="not resizable"):
            tensor.resize_(1 << 20)
        other.resize_(1 << 20)
        assert pickle.loads(pickle.dumps(torch.Tensor.numpy)) is torch.Tensor.numpy
    """
    run_program(source)


@pytest.mark.parametrize("take", ["unbound(tensor)", "bound()"])
def test_a_view_by_a_method_from_before_the_first_loan_keeps_its_tensor_in_place(take: str) -> None:
    source = f"""
        import stile, torch
        node, tensor = stile.Node(), torch.ones(1024)
        unbound, bound = torch.Tensor.numpy, tensor.numpy
        with node.register(tensor):
            view = {take}
        print(tensor.untyped_storage().resizable())
    """
    assert run_program(source) == "False\n"


def test_a_call_of_numpy_still_compiles_after_a_loan() -> None:
    pytest.importorskip("torch", minversion="2.3")
    with stile.Node() as node:
        node.register(torch.ones(1024)).revoke()

    def double(tensor: Any) -> Any:
        return torch.from_numpy(torch.Tensor.numpy(tensor) * 2)

    assert torch.compile(double, backend="eager", fullgraph=True)(torch.ones(2)).tolist() == [2, 2]


def test_so_it_does_for_a_subclass() -> None:
    pytest.importorskip("torch", minversion="2.3")
    with stile.Node() as node:
        node.register(torch.ones(1024)).revoke()
    tensor = torch.ones(2).as_subclass(type("Subclass", (torch.Tensor,), {}))
    double = torch.compile(lambda it: torch.from_numpy(it.numpy() * 2), backend="eager")
    assert double(tensor).tolist() == [2, 2]


def test_so_it_does_for_a_subclass_in_one_graph() -> None:
    pytest.importorskip("torch", minversion="2.3")
    source = """
        import stile, torch
        stile.Node().register(torch.ones(1024)).revoke()
        class Subclass(torch.Tensor):
            pass
        double = lambda it: torch.from_numpy(it.numpy() * 2)
        tensor = torch.ones(2).as_subclass(Subclass)
        try:
            torch.compile(double, backend="eager", fullgraph=True)(tensor)
        except torch._dynamo.exc.Unsupported:
            print("raised")
    """
    assert run_program(source, stderr="(?s).*") == ""


def test_so_it_does_beside_a_break_in_the_graph() -> None:
    pytest.importorskip("torch", minversion="2.3")
    with stile.Node() as node:
        node.register(torch.ones(1024)).revoke()

    def double(tensor: Any) -> Any:
        doubled = tensor * 2
        print(end="")
        return doubled.numpy().tolist()

    assert torch.compile(double, backend="eager")(torch.ones(2)) == [2, 2]


def test_a_subclass_keeps_its_own_numpy_whether_its_table_is_older_than_the_first_loan() -> None:
    source = """
        import stile, torch
        from unittest import mock
        def make():
            table = {id(torch.Tensor.numpy): "its own"}
            class Subclass(torch.Tensor):
                @classmethod
                def __torch_function__(cls, function, *arguments, **keywords):
                    return table.get(id(function))
            return torch.ones(2).as_subclass(Subclass)
        older = make()
        stile.Node().register(torch.ones(1024)).revoke()
        assert older.numpy() == make().numpy() == "its own"
        with mock.patch.object(torch.Tensor, "numpy", autospec=True, return_value="a mock"):
            assert torch.ones(2).numpy() == "a mock"
    """
    run_program(source)


def test_a_queue_delivers_a_tensor_that_a_put_had_borrowed_first(pair: Any) -> None:
    tensor, queue = torch.full((MIB,), 7, dtype=torch.uint8), torch.multiprocessing.Queue()
    pair.origin.inject(stile.Fault.STALL)
    put = pair.peer.put(tensor, pair.at(0))
    queue.put(tensor)
    time.sleep(0.1)  # If the queue's thread is later than that, the test only shows less.
    pair.origin.clear_faults()
    assert torch.equal(queue.get(timeout=PATIENCE_S), tensor)
    put.wait()
    assert set(pair.memory[:MIB].tobytes()) == {7}


def test_nixl_registers_a_tensor_where_a_share_leaves_it(monkeypatch: pytest.MonkeyPatch) -> None:
    tensor, has_begun = torch.zeros(MIB), threading.Event()

    class Gate:
        def __enter__(self) -> None:
            has_begun.set()
            time.sleep(2)

        def __exit__(self, *_: object) -> None:
            pass

    monkeypatch.setattr(torch.storage, "_share_memory_lock", Gate())
    sharer = threading.Thread(target=lambda: tensor.untyped_storage()._share_fd_cpu_())
    with nixl.nixl_agent("owner") as agent:
        sharer.start()
        has_begun.wait()
        address = agent.register_memory([tensor])[0][0]
        sharer.join()
    assert address == tensor.data_ptr()


def test_nixl_refuses_descriptors_whose_tensor_has_moved() -> None:
    with nixl.nixl_agent("owner") as agent:
        descriptors = agent.get_reg_descs([tensor := torch.zeros(MIB)])
        tensor.share_memory_()
        with pytest.raises(nixl.nixlInvalidParamError, match="has moved"):
            agent.register_memory(descriptors)


def in_a_child(steps: str) -> None:
    source = f"""
        import os, pytest, stile, torch, warnings
        warnings.simplefilter("ignore")
        tensor, node = torch.full((64,), 7, dtype=torch.uint8), stile.Node()
        region, pages = node.register(tensor), stile.PagePool(tensor, 8)[1]
        def push():
            with stile.Node() as own:
                at = own.register(there := bytearray(8)).handle.at(0)
                own.push(own.address, [(pages, at)], deadline=60).wait()
                assert set(there) == {{7}}
        def is_locked():
            try:
                tensor.share_memory_()
            except BufferError:
                return True
        if os.fork() == 0:
            {steps}
            os._exit(0)
        assert os.wait()[1] == 0 and is_locked()
    """
    run_program(source)


def test_a_forked_child_may_move_what_its_parent_has_lent() -> None:
    in_a_child("tensor.resize_(4096); assert not is_locked()")


def test_a_pool_that_a_forked_child_uses_locks_its_tensor_again() -> None:
    in_a_child("push(); assert is_locked()")


def test_a_pool_whose_tensor_a_forked_child_has_moved_is_refused() -> None:
    in_a_child("tensor.share_memory_(); pytest.raises(stile.InvalidArgument, push)")
