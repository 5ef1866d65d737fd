"""A vLLM platform with no compiled kernels, so that its CUDA build runs on a CPU."""


def select() -> str:
    return "plain_cpu.platform.PlainCpu"


def allow_nixl() -> None:
    """vLLM 0.10.2 lets its connector use host buffers only on a TPU or an XPU."""
    from vllm.distributed.kv_transfer.kv_connector.v1 import nixl_connector

    def copy(source: dict, target: dict, source_ids: list, target_ids: list, way: str) -> None:
        for layer in source:
            target[layer][:, target_ids] = source[layer][:, source_ids]

    nixl_connector._NIXL_SUPPORTED_XPUS["cpu"] = ("cpu",)
    nixl_connector.NixlConnectorWorker.copy_blocks = property(lambda _: copy, lambda *_: None)
