"""Stand-ins for modules that vLLM imports but never uses for a Llama, and we do not install."""

import importlib.abc
import importlib.machinery
import sys
import types

ABSENT = {"compressed_tensors", "prometheus_fastapi_instrumentator", "cv2"}


def refuse_special(name: str) -> None:
    if name.startswith("__"):
        raise AttributeError(name)


class AnyClass(type):
    def __getattr__(cls, name: str) -> object:
        refuse_special(name)
        return cls()


class Anything(metaclass=AnyClass):
    def __init__(self, *arguments: object, **keywords: object):
        pass

    def __call__(self, *arguments: object, **keywords: object) -> object:
        return self

    def __getattr__(self, name: str) -> object:
        refuse_special(name)
        return self


class AnyModule(types.ModuleType):
    def __getattr__(self, name: str) -> type:
        refuse_special(name)
        return AnyClass(name, (Anything,), {})


class Finder(importlib.abc.MetaPathFinder, importlib.abc.Loader):
    def find_spec(self, name: str, *_: object) -> importlib.machinery.ModuleSpec | None:
        is_absent = name.split(".")[0] in ABSENT
        return importlib.machinery.ModuleSpec(name, self, is_package=True) if is_absent else None

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> AnyModule:
        return AnyModule(spec.name)

    def exec_module(self, module: types.ModuleType) -> None:
        pass


sys.meta_path.append(Finder())
