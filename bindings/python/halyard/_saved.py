"""Reading a field from a checkpoint's files, with no job."""
from __future__ import annotations

import ast
import operator
import os
import re
import subprocess
import tempfile
from typing import Any

import numpy as np

from ._arrays import Array
from ._errors import NoCheckpoint
from ._library import command


class SavedField:
    """A grid's field in the latest checkpoint of ``directory``, or in that of ``step``. Index it as an array.

    An index may have integers, slices and ``...``. It reads only the members' parts that have those cells, and checks
    each against its checksum. ``name`` chooses among several checkpoint objects. If the field cannot be read, it raises
    :class:`NoCheckpoint`.
    """

    def __init__(self, directory: str | os.PathLike[str], field: str, *, step: int | None = None, name: str | None = None) -> None:
        self._place = [os.path.abspath(directory), field]
        self._choice = ([f"--step={step}"] if step is not None else []) + ([f"--name={name}"] if name else [])
        empty, said = self._export("0:0")
        _, number, name, axes, shape = re.split(r".* from step (\d+) of '(.*)', where .* (\d) axes .* shape (.*)", said, flags=re.S)[:5]
        self._choice, self._axes = [f"--step={number}", f"--name={name}"], int(axes)
        self.step = int(number)  #: the checkpoint's
        self.shape: tuple[int, ...] = ast.literal_eval(shape)  #: of the whole field
        self.dtype = empty.dtype  #: of its values

    def __getitem__(self, index: Any) -> Any:
        given = list(index) if isinstance(index, tuple) else [index]
        rest = next((at for at, each in enumerate(given) if each is ...), len(given))
        given[rest:rest + 1] = [slice(None)] * (len(self.shape) - len(given) + (rest < len(given)))
        if len(given) != len(self.shape):
            raise IndexError(f"the field has {len(self.shape)} axes, and the index has {len(given)}")
        ranges, within = [], []
        for each, length in zip(given[:self._axes], self.shape):
            chosen: int | range = range(length)[each] if isinstance(each, slice) else range(length)[operator.index(each)]
            ends = [chosen] if isinstance(chosen, int) else [*chosen[:1], *chosen[-1:]]
            ranges.append(f"{min(ends, default=0)}:{max(ends, default=-1) + 1}")
            within.append(0 if isinstance(chosen, int) else slice(None, None, chosen.step))
        return self._export(",".join(ranges))[0][(*within, *given[self._axes:])]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.asarray(self[...], dtype)

    def _export(self, cells: str) -> tuple[Array, str]:
        with tempfile.TemporaryDirectory() as folder:
            file = os.path.join(folder, "cells.npy")
            run = subprocess.run([command(), "checkpoint", "export", f"--cells={cells}", *self._choice, "--", *self._place, file],
                                 capture_output=True, text=True, errors="surrogateescape")
            if run.returncode != 0:
                raise NoCheckpoint(run.stderr.strip())
            return np.load(file), run.stdout
