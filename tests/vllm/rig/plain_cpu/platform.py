from typing import Any

from vllm.platforms.cpu import CpuPlatform


class PlainCpu(CpuPlatform):
    @classmethod
    def get_attn_backend_cls(cls, *arguments: object, **keywords: object) -> str:
        return "plain_cpu.attention.Backend"

    @classmethod
    def get_device_communicator_cls(cls) -> str:
        module = "vllm.distributed.device_communicators.base_device_communicator"
        return f"{module}.DeviceCommunicatorBase"  # Plain gloo.

    @classmethod
    def check_and_update_config(cls, config: Any) -> None:
        super().check_and_update_config(config)
        config.compilation_config.custom_ops = ["none"]
        config.parallel_config.worker_cls = "plain_cpu.worker.Worker"
