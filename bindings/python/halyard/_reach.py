"""Digests of what a function can read: its code, and the variables and attributes that it and its callees name."""
from __future__ import annotations

import collections
import contextlib
import enum
import functools
import inspect
import itertools
import marshal
import math
import mmap
import os
import pathlib
import sys
import sysconfig
import weakref
import zlib
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, Callable, Collection, Iterable, Mapping, NamedTuple

import numpy as np

_PLAIN = (type(None), bool, int, float, complex, str, bytes, range, slice, enum.Enum, pathlib.PurePath)
_NUMBERS = {bool, int, float}
# The rest is only sampled, or each sum would read all the data. journal/knowing-a-sum-by-its-function.md has the costs.
_MOST_BYTES = 1 << 20  # of an array
_SAMPLES, _SAMPLES_OF_A_FILE = 16384, 1024
_MOST_ITEMS = 256  # of a container, unless they are numbers
_MOST_SHORT_ITEMS = 16  # of one inside a longer one; and the items of a longer sequence share its name
_MOST_DEPTH = 50
_MOST_OWN_MODULES = 100
_LIBRARIES = (os.path.dirname(__file__) + os.sep, sysconfig.get_path("stdlib") + os.sep)


class Value(NamedTuple):
    digest: int
    is_given: bool  # it is code, or an argument that is bound to the function, and no variable that the set-up has made


class Reach:
    """It runs none of the program's code, and does not look into the code of libraries."""

    def __init__(self) -> None:
        self._mentioned = {"__call__", "__wrapped__"}  # an attribute counts only if some code has its name
        self._values: dict[str, Value] = {}
        self._first_names: dict[int, tuple[str, Any]] = {}  # by identity; holding the object keeps that its own
        self._skipped: Collection[str] = ()
        self._package = ""
        self._long_containers = 0  # around the value in hand
        self._opaque: dict[str, list[weakref.ref[Any]]] = {}  # libraries' objects, of which only a replacement shows
        self._replacements: collections.Counter[str] = collections.Counter()

    def of(self, function: Callable[..., Any], skipped: Collection[str]) -> dict[str, Value]:
        """By each value's name, which is as a message would give it."""
        self._skipped = skipped
        self._package = str(getattr(getattr(function, "func", function), "__module__", "")).partition(".")[0]
        known, earlier = 0, self._opaque
        while known < len(self._mentioned):
            known, self._values, self._first_names, self._opaque = len(self._mentioned), {}, {}, {}
            self._visit("the function", function, True, 0)
        for name, objects in self._opaque.items():
            self._replacements[name] += [id(each()) for each in objects] != [id(each()) for each in earlier.get(name, objects)]
            self._note(name, str(self._replacements[name]), False)
        self._first_names = {}
        return {name: value for name, value in self._values.items() if name not in skipped}

    def _note(self, name: str, data: Any, is_given: bool) -> None:
        earlier = self._values.get(name, Value(0, is_given))
        self._values[name] = Value(zlib.crc32(data.encode() if isinstance(data, str) else data, earlier.digest), earlier.is_given)

    def _visit(self, name: str, value: Any, is_given: bool, depth: int) -> None:
        if depth > _MOST_DEPTH or type(value) in weakref.ProxyTypes:  # one whose object has gone raises at any look
            return
        if isinstance(value, (np.ndarray, np.generic)):
            return None if name in self._skipped else self._visit_array(name, value, is_given, depth)
        if isinstance(value, _PLAIN):
            return self._note(name, hex(value) if type(value) is int else ascii(value), is_given)
        if isinstance(value, (FunctionType, type, ModuleType)):
            self._note(name, ascii(getattr(value, "__qualname__", value.__name__)), is_given)
        if id(value) in self._first_names and not isinstance(value, tuple):  # equal tuples are one object, or several, by chance
            return self._note(name, ascii(self._first_names[id(value)][0]), is_given)
        self._first_names[id(value)] = name, value
        for inner_name, inner, is_inner_given in self._parts_of(name, value, is_given):
            self._visit(inner_name, inner, is_inner_given, depth + 1)

    def _visit_array(self, name: str, value: Any, is_given: bool, depth: int) -> None:
        array = np.asarray(value)
        self._note(name, f"{array.dtype.str}{array.shape}", is_given)
        if array.dtype == object:
            self._visit(name, array.flat[::_stride(array.size, _MOST_ITEMS)].tolist(), is_given, depth + 1)
        elif array.nbytes > 0 and not array.dtype.hasobject:
            samples = array.size if array.nbytes <= _MOST_BYTES else _SAMPLES_OF_A_FILE if _is_mapped(value) else _SAMPLES
            cells = array if samples >= array.size else array.flat[::_stride(array.size, samples)]
            self._note(name, np.ascontiguousarray(cells).reshape(-1).view(np.uint8).data, is_given)

    def _parts_of(self, name: str, value: Any, is_given: bool) -> Iterable[tuple[str, Any, bool]]:
        if isinstance(value, functools.partial):
            bound: list[tuple[object, Any]] = list(enumerate(value.args, 1))
            bound += sorted(value.keywords.items())
            return [(name, value.func, is_given), *((f"argument {key} of {name}", each, is_given) for key, each in bound)]
        if isinstance(value, MethodType):
            return [(name, value.__func__, is_given), (f"the object of {name}", value.__self__, False)]
        if isinstance(value, FunctionType):
            return self._parts_of_function(name, value, is_given)
        if isinstance(value, (set, frozenset)):
            items = value if len(value) <= _SAMPLES else [len(value)]  # its order differs from one process to the next
            return [(name, ascii(sorted(ascii(each) for each in items if isinstance(each, _PLAIN))), is_given)]
        if isinstance(value, (list, tuple, dict, collections.deque)):
            return self._items_of(name, value, is_given)
        kind = type(value)
        if kind.__weakrefoffset__ and not isinstance(value, (type, ModuleType)) and not self._is_own(kind.__module__):
            self._opaque.setdefault(name, []).append(weakref.ref(value))
        return [(name, kind.__qualname__, is_given), *((f"{name}.{key}", each, False) for key, each in self._attributes_of(value))]

    def _items_of(self, name: str, container: Any, is_given: bool) -> Iterable[tuple[str, Any, bool]]:
        yield name, len(container), is_given
        is_dict = isinstance(container, dict)
        if not is_dict and _NUMBERS.issuperset(map(type, numbers := _sample(container, _SAMPLES))):
            yield name, marshal.dumps(numbers, 2), is_given
            return
        most = _MOST_ITEMS if self._long_containers == 0 else _MOST_SHORT_ITEMS
        items = _sample(container.items(), most) if is_dict else list(enumerate(_sample(container, most)))
        is_short = len(container) <= _MOST_SHORT_ITEMS
        is_named = (is_short or is_dict and len(container) <= most) and all(isinstance(key, (str, int)) for key, _ in items)
        self._long_containers += not is_short
        for key, item in items:
            yield from [(f"{name}[{key!r}]", item, is_given)] if is_named else [(name, key, is_given), (name, item, is_given)]
        self._long_containers -= not is_short

    def _parts_of_function(self, name: str, function: FunctionType, is_given: bool) -> Iterable[tuple[str, Any, bool]]:
        if "__wrapped__" in vars(function):
            yield f"what {name} wraps", vars(function)["__wrapped__"], is_given
        if not self._is_own(function.__module__):
            return
        text, names = _describe(function.__code__)
        self._mentioned |= names
        yield f"the code of {name}", text, True
        yield f"the defaults of {name}", (function.__defaults__, function.__kwdefaults__), is_given
        for variable, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
            try:
                yield variable, cell.cell_contents, False
            except ValueError:  # it has not been assigned yet
                continue
        for variable in sorted(names & function.__globals__.keys()):
            yield variable, function.__globals__[variable], False
        if not names.isdisjoint(("environ", "getenv")):
            yield from ((f"${variable}", os.environ[variable], False) for variable in sorted(names & os.environ.keys()))
        for module in sorted((names & sys.modules.keys()) - function.__globals__.keys()):  # which it may import itself
            if self._is_own(module):
                yield module, sys.modules[module], False

    def _attributes_of(self, value: Any) -> Iterable[tuple[str, Any]]:
        kind = value if isinstance(value, type) else type(value)
        if str(kind.__module__).partition(".")[0] == __package__ or isinstance(value, ModuleType) and not self._is_own(value.__name__):
            return []
        found: dict[str, Any] = {}
        for base in reversed(kind.__mro__):
            found |= self._mentioned_in(vars(base)) if self._is_own(base.__module__) else {}
        with contextlib.suppress(AttributeError):
            own = {} if kind is value else dict(object.__getattribute__(value, "__dict__"))
            found |= self._mentioned_in(own)
            if not self._is_own(kind.__module__) and not isinstance(value, (ModuleType, SimpleNamespace)):  # code that is not entered reads these
                found |= {key: each for key, each in own.items() if isinstance(each, np.ndarray)}
        return [(key, _unwrapped(each, value)) for key, each in sorted(found.items())]

    def _mentioned_in(self, attributes: Mapping[str, Any]) -> dict[str, Any]:
        return {key: attributes[key] for key in attributes.keys() & self._mentioned}

    def _is_own(self, module: str | None) -> bool:
        """Whether it is the program's, and no library's."""
        package = str(module).partition(".")[0]
        return package in (self._package, "__main__") or not _is_library(package)


@functools.cache
def _is_library(package: str) -> bool:
    """It is installed, or has too many modules to be a program's, as a library that is run from its sources has."""
    modules = [module for name, module in list(sys.modules.items()) if name.partition(".")[0] == package]
    paths = [path for module in modules if isinstance(path := getattr(module, "__dict__", {}).get("__file__"), str)]
    return not paths or paths[0].startswith(_LIBRARIES) or "-packages/" in paths[0] or len(modules) > _MOST_OWN_MODULES


def _stride(count: int, samples: int) -> int:
    """It shares no factor with the count, so that it does not keep to one column."""
    return next(each for each in itertools.count(max(-(-count // samples), 1)) if math.gcd(each, count) == 1)


def _sample(items: Any, most: int) -> list[Any]:
    stride = _stride(len(items), most)
    return list(items[::stride] if type(items) in (list, tuple) else itertools.islice(items, 0, None, stride))


def _is_mapped(array: Any) -> bool:
    while isinstance(array, (np.ndarray, memoryview)):
        array = array.obj if isinstance(array, memoryview) else array.base
    return isinstance(array, mmap.mmap)


def _unwrapped(attribute: Any, owner: Any) -> Any:
    if isinstance(attribute, property):
        return attribute.fget
    if isinstance(attribute, (staticmethod, classmethod)):
        return attribute.__func__
    if inspect.ismemberdescriptor(attribute) and not isinstance(owner, type):  # one of __slots__
        try:
            return attribute.__get__(owner)
        except AttributeError:
            return None
    return attribute


@functools.lru_cache(maxsize=1024)
def _describe(code: CodeType) -> tuple[str, frozenset[str]]:
    """What it does, whichever lines it stands on, and all the names that it may look up."""
    words, names = [code.co_code.hex(), *code.co_names], set(code.co_names)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            text, inner_names = _describe(constant)
            words.append(text)
            names |= inner_names
        else:
            words.append(ascii(sorted(map(ascii, constant)) if isinstance(constant, frozenset) else constant))
            names |= {constant} if isinstance(constant, str) else set()
    return f"{zlib.crc32(ascii(words).encode()):x}", frozenset(names)
