"""NIXL agents, each with a pool of pages, set up as an engine sets them up."""

import numpy as np
from stile.nixl import nixl_agent
from support import eventually, noise

PAGE = 4096


class Rank:
    def __init__(self, name, pages=64, page_bytes=PAGE, seed=None):
        self.agent = nixl_agent(name, None)
        size = pages * page_bytes
        memory = np.zeros(size, np.uint8) if seed is None else noise(size, seed)
        self.pool, self.base = memory.reshape(pages, page_bytes), memory.ctypes.data
        self.registered = self.agent.register_memory([(self.base, size, 0, "")], "DRAM")
        self.pages = [(self.base + at, page_bytes, 0) for at in range(0, size, page_bytes)]
        self.here = self.agent.prep_xfer_dlist("NIXL_INIT_AGENT", self.pages, "DRAM")

    def meet(self, other):
        name = self.agent.add_remote_agent(other.agent.get_agent_metadata())
        self.there = self.agent.prep_xfer_dlist(name, other.pages, "DRAM")

    def prepare(self, operation, here, there, note=b""):
        return self.agent.make_prepped_xfer(operation, self.here, here, self.there, there, note)

    def start(self, *arguments):
        handle = self.prepare(*arguments)
        assert self.agent.transfer(handle) == "PROC"
        return handle

    def finish(self, handle):
        eventually(lambda: self.agent.check_xfer_state(handle) == "DONE")
        return handle

    def move(self, *arguments):
        return self.finish(self.start(*arguments))

    def hear(self, sender, count=1):
        eventually(lambda: len(self.agent.update_notifs().get(sender, [])) >= count)
        return self.agent.notifs.pop(sender)
