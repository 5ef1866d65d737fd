"""refusal.py PROBE: which of a Python process's modules make the plugin refuse to start."""

import ctypes
import os
import sys
from types import ModuleType

ENGINES = (
    "vllm.distributed.kv_transfer.kv_connector.v1.nixl_connector",
    "vllm.distributed.kv_transfer.kv_connector.v1.nixl.worker",
    "sglang.srt.disaggregation.nixl.conn",
    "lmcache.v1.transfer_channel.nixl_channel",
    "lmcache.v1.distributed.transfer_channel.impl.nixl_impl",
)
OTHERS = (
    "nixl._api",
    "ray.experimental.rdt.nixl_tensor_transport",
    "vllm.distributed.kv_transfer.kv_connector.v1.base",
    "sglang.srt.disaggregation.utils",
    "not text \udc80",
)

sys.modules.update(dict.fromkeys(OTHERS, ModuleType("other")))
for loader in ctypes.CDLL, ctypes.PyDLL:  # The second keeps the interpreter's lock in a call.
    is_refused = loader(sys.argv[1]).is_refused
    is_refused.restype = ctypes.c_bool
    for name in ENGINES:
        os.environ.pop("STILE_ALLOW_UNSAFE_ENGINE", None)
        assert not is_refused()
        sys.modules[name] = ModuleType(name)
        assert is_refused(), name
        os.environ["STILE_ALLOW_UNSAFE_ENGINE"] = "1"
        assert not is_refused(), name
        del sys.modules[name]
