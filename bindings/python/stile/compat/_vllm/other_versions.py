"""The one protection that needs only a connector's public calls, for vLLM before 0.17.

vLLM gives an aborted request's blocks to another at once, and the READ then overwrites that one's
cache. This makes NIXL's connector ask the scheduler to keep them.
"""

import functools
from typing import Any


def keeping_blocks(base: type[Any]) -> type[Any]:
    if not hasattr(base, "update_connector_output"):  # It would never hear that a READ has ended.
        return base

    # It has no __init__, since vLLM inspects that one's signature.
    class NixlConnector(base):  # type: ignore[misc]
        @functools.cached_property
        def _is_aborted(self) -> dict[str, bool]:
            """For each request whose blocks some rank has yet to fill."""
            return {}

        def build_connector_meta(self, scheduler_output: Any) -> Any:
            step = super().build_connector_meta(scheduler_output)
            for name, read in step.reqs_to_recv.items():
                if read.local_block_ids:
                    self._is_aborted[name] = False
            return step

        def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
            keeps_blocks, reply = super().request_finished(request, block_ids)
            if request.request_id in self._is_aborted:
                self._is_aborted[request.request_id] = keeps_blocks = True
            return keeps_blocks, reply

        def update_connector_output(self, output: Any) -> None:
            super().update_connector_output(output)
            filled = set(output.finished_recving or ())
            if aborted := {name for name in filled if self._is_aborted.pop(name, False)}:
                output.finished_recving = filled - aborted
                # These are the ones whose blocks the scheduler frees.
                output.finished_sending = aborted.union(output.finished_sending or ())

    return NixlConnector
