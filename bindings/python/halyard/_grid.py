"""The grid object, which fills the ghost cells of the program's own arrays."""
from __future__ import annotations

import dataclasses
import os
from typing import Any, Literal, Sequence, Tuple, Union

import numpy as np
from numpy.typing import DTypeLike

from . import _job
from ._arrays import Array, Shape, address_of, as_shape, checked, first_element, layout_of
from ._errors import CollectiveArguments, check, result_of
from ._group import Group, world
from ._halo import NO_MEMBER
from ._levels import Levels
from ._library import c_string, choose, ffi, lib, sized

Ghost = Union[int, Sequence[Union[int, Tuple[int, int]]]]
Slices = Tuple[slice, ...]

_ORDERS = {"C": lib.HALYARD_ORDER_C, "F": lib.HALYARD_ORDER_FORTRAN}
_FILLS = {"faces": lib.HALYARD_FILL_FACES, "edges": lib.HALYARD_FILL_EDGES, "corners": lib.HALYARD_FILL_CORNERS}
_PLACEMENTS = {"by_host": lib.HALYARD_PLACE_BY_HOST, "last_fastest": lib.HALYARD_PLACE_LAST_FASTEST,
               "first_fastest": lib.HALYARD_PLACE_FIRST_FASTEST}
_SCATTER, _GATHER, _READ_NPY, _WRITE_NPY = range(4)  # see src/api/binding_calls.h
_REAL_TYPES = {np.dtype("float32"): lib.HALYARD_FIELD_FLOAT, np.dtype("float64"): lib.HALYARD_FIELD_DOUBLE,
               np.dtype("complex64"): lib.HALYARD_FIELD_FLOAT_COMPLEX,
               np.dtype("complex128"): lib.HALYARD_FIELD_DOUBLE_COMPLEX}


@dataclasses.dataclass(frozen=True)
class Block:
    """One member's part of the grid. Each attribute has an entry for each axis."""

    first: tuple[int, ...]  #: the global index of its first cell
    shape: tuple[int, ...]  #: its length, without ghost cells
    place: tuple[int, ...]  #: its position among the blocks
    blocks: tuple[int, ...]  #: how many blocks there are
    neighbours: tuple[tuple[int | None, ...], ...]  #: the members on its low and high sides, or None at an open end

    @property
    def slices(self) -> Slices:
        """Selects the block from an array of the whole grid."""
        return tuple(slice(first, first + length) for first, length in zip(self.first, self.shape))


class Grid:
    """A grid of one to three dimensions, cut into one block for each member of a group.

    Make the grid, add its fields, and :meth:`commit`. Then each :meth:`exchange` fills the fields' ghost cells.

    Args:
        shape: The cells of the whole grid, without ghost cells.
        periodic: Whether the axes wrap around, for all or for each.
        blocks: How many blocks each axis is cut into. The library chooses where it is 0. An axis's entry may instead list
            its blocks' lengths, as in ``blocks=[(20, 60, 20), 2]``.
        min_block: The library cuts no block thinner than this. Give the widest ghost region that you will use.
        order: Whether the arrays are in C or in Fortran order.
        placement: Which member gets which block. ``"last_fastest"`` is as in ``MPI_Cart_create``.
        costs: Up to 32 pairs of a box of the whole grid and what each of its cells costs, as in ``(np.s_[:20, :], 4)``. A cell
            costs what the last box that holds it says, or else 1. The cuts then make the blocks about equally dear.
    """

    def __init__(self, shape: Shape, *, periodic: bool | Sequence[bool] = False, group: Group = world,
                 blocks: int | Sequence[int | Sequence[int]] = 0, min_block: int = 1, order: Literal["C", "F"] = "C",
                 placement: Literal["by_host", "last_fastest", "first_fastest"] = "by_host",
                 costs: Sequence[tuple[slice | Slices, float]] = ()) -> None:
        self.shape, self.group, self._order = as_shape(shape), group, order
        if not 1 <= len(self.shape) <= 3:
            raise ValueError(f"a grid has one to three dimensions, not {len(self.shape)}")
        axes = self._for_each_axis(blocks, "blocks")
        lengths = [ffi.new("int64_t[]", list(axis)) if np.ndim(axis) else ffi.NULL for axis in axes]
        boxes = ffi.new("halyard_cost[]", [(*self._corners(box), cost) for box, cost in costs])
        options = sized("halyard_grid_options", dimensions=len(self.shape), cells=self.shape,
                        periodic=[bool(wraps) for wraps in self._for_each_axis(periodic, "periodic")],
                        blocks=[len(axis) if np.ndim(axis) else axis for axis in axes], block_cells=lengths,
                        min_block_cells=min_block, costs=boxes, cost_count=len(boxes),
                        order=choose("order", order, _ORDERS), placement=choose("placement", placement, _PLACEMENTS))
        self._handle = result_of("halyard_grid", lib.halyard_grid_create, group._handle, options)
        self._fields: list[Field] = []
        self.block = self.block_of(group.member)  #: this member's block
        _job.open_grids.append(self)

    def close(self) -> None:
        """Destroys the object. Collective if it was committed."""
        status = lib.halyard_grid_destroy(self._handle)
        if self in _job.open_grids:
            _job.open_grids.remove(self)
        check(status)

    def block_of(self, member: int) -> Block:
        """Any member's block."""
        block, axes = ffi.new("halyard_block*"), len(self.shape)
        check(lib.halyard_grid_block_of(self._handle, member, block))
        neighbours = tuple(tuple(None if other == NO_MEMBER else other for other in sides) for sides in block.neighbour)
        return Block(tuple(block.first)[:axes], tuple(block.cells)[:axes], tuple(block.place)[:axes],
                     tuple(block.blocks)[:axes], neighbours[:axes])

    def zeros(self, ghost: Ghost, dtype: DTypeLike = float) -> Array:
        """An ordinary array for this member's block and its ghost cells."""
        return np.zeros(self._padded_shape(self._widths(ghost)), dtype, self._order)

    def add_field(self, array: Array | Levels, ghost: Ghost, *, fill: Literal["faces", "edges", "corners"] = "faces",
                  name: str | None = None) -> Field:
        """Adds a field, whose array holds this member's block and its ghost cells. It may be a strided view.

        Args:
            array: A further, last axis holds the components of each cell, side by side in memory. With :class:`Levels`,
                each exchange must be given the level that it is to fill.
            ghost: The width of the ghost region: one number, one for each axis, or a (low, high) pair for each.
            fill: ``"faces"`` is enough for a star stencil, and a box stencil needs ``"corners"``.
            name: For error messages.
        """
        levels = list(array) if isinstance(array, Levels) else [array]
        array = levels[0]
        widths, axes = self._widths(ghost), len(self.shape)
        wanted = self._padded_shape(widths)
        if checked(array, "the field", writable=True).shape[:axes] != wanted or array.ndim > axes + 1:
            raise ValueError(f"the block {self.block.shape} and its ghost cells need the shape {wanted}, not {array.shape}")
        for level in levels:
            checked(level, "each level", writable=True)
        components = array.shape[axes] if array.ndim > axes else 1
        if components == 0 or (components > 1 and array.strides[axes] != array.itemsize):
            raise ValueError("the components of a cell must lie side by side in memory")
        # The library knows other types only by their size. It compares the members' names too, so those carry the rest.
        is_known = array.dtype in _REAL_TYPES or (array.dtype.kind == "i" and array.dtype.isnative) or self.group._is_mixed()
        kept_name = c_string(name if is_known else f"{name or len(self._fields)} of {array.dtype}")
        described = sized("halyard_field", name=kept_name, type=_field_type(array.dtype), components=components,
                          ghost=widths, fill=choose("fill", fill, _FILLS), data=first_element(array), extent=wanted,
                          stride=array.strides[:axes])
        self._fields.append(Field(self, result_of("int", lib.halyard_grid_add_field, self._handle, described), levels, widths))
        return self._fields[-1]

    def round_field(self, field: Field, bits: int) -> None:
        """Has the field's ghost cells rounded to so many bits, from 2 to 15, of the largest value that a neighbour gets.

        The result then depends on the cuts, so the grid must have been given its ``blocks``.
        """
        if field not in self._fields:
            raise TypeError("give a field that this grid's add_field returned")
        check(lib.halyard_grid_round_field(self._handle, self._fields.index(field), bits))

    def commit(self) -> None:
        """Compares the members' fields, and opens the paths to the neighbours. Collective."""
        check(lib.halyard_grid_commit(self._handle))

    def start(self, *fields: Array | Field) -> None:
        """Starts to fill the ghost cells of these arrays or fields, or of all. The block's own cells may be changed at once.

        An array is exchanged as the field that was made with it or is bound to it, or else as the only one with its layout.
        """
        check(lib.halyard_grid_start(self._handle, self._prepare(fields), len(fields)))

    def wait(self) -> None:
        """Completes the exchange. Ghost cells beyond an open end are never written."""
        check(lib.halyard_grid_wait(self._handle))

    def test(self) -> bool:
        """Completes the exchange and returns True if every neighbour's cells have arrived. It does not wait."""
        return bool(result_of("int", lib.halyard_grid_test, self._handle))

    def exchange(self, *fields: Array | Field) -> None:
        """:meth:`start`, and then :meth:`wait`."""
        check(lib.halyard_grid_exchange(self._handle, self._prepare(fields), len(fields)))

    def _prepare(self, given: Sequence[Array | Field]) -> Any:
        """Returns the list of fields for an exchange."""
        with CollectiveArguments(lib.halyard_grid_start, self._handle, ffi.NULL, 1):
            indices = []
            for each in given or self._fields:
                field, array = (each, each.array) if isinstance(each, Field) else (self._field_of(each), each)
                if field._grid is not self:
                    raise TypeError("give the fields that this grid's add_field returned")
                if array is not field._array:
                    if field._index in indices:
                        raise ValueError("an exchange takes one array of each field; exchange them in turn, or add a field for each")
                    field._lend(array)
                indices.append(field._index)
        return indices if given else ffi.NULL

    def _field_of(self, array: Array) -> Field:
        layout = layout_of(checked(array, "what is exchanged, unless it is a field,", writable=True))
        fields = [field for field in self._fields if field._layout == layout]
        if not fields:
            raise ValueError("no field of this grid has the shape, strides and dtype {}, {} and {}".format(*layout))
        if len(fields) > 1:
            address = address_of(array)
            fields = ([field for field in fields if address in field._levels] or
                      [field for field in fields if address == address_of(field._array)])
        if len(fields) != 1:
            raise ValueError("this array could be that of several fields; call field.bind(array), and exchange that field")
        return fields[0]

    def _for_each_axis(self, value: Any, what: str) -> list[Any]:
        values = [value] * len(self.shape) if np.isscalar(value) else list(value)
        if len(values) != len(self.shape):
            raise ValueError(f"{what} has {len(values)} entries, and the grid has {len(self.shape)} axes")
        return values

    def _corners(self, box: slice | Slices) -> tuple[list[int], list[int]]:
        slices = box if isinstance(box, tuple) else (box,)
        if len(slices) > len(self.shape) or not all(isinstance(each, slice) and each.step in (None, 1) for each in slices):
            raise ValueError(f"a box of the costs has at most one slice for each axis, with no step, unlike {box}")
        spans = [range(length)[each] for length, each in zip(self.shape, slices + (slice(None),) * 3)]
        return [span.start for span in spans], [span.start + len(span) for span in spans]

    def _widths(self, ghost: Ghost) -> list[tuple[int, int]]:
        pairs = (np.broadcast_to(width, 2) for width in self._for_each_axis(ghost, "ghost"))
        return [(int(low), int(high)) for low, high in pairs]

    def _padded_shape(self, widths: list[tuple[int, int]]) -> tuple[int, ...]:
        return tuple(low + length + high for length, (low, high) in zip(self.block.shape, widths))


class Field:
    """One quantity on a grid. :meth:`Grid.add_field` makes it."""

    def __init__(self, grid: Grid, index: int, levels: list[Array], widths: list[tuple[int, int]]) -> None:
        self._grid, self._index, self._widths = grid, index, widths
        self._levels = {address_of(level): level for level in levels}
        self._array = levels[0]  # the one that the library points into
        self._is_bound = len(levels) == 1  # whether a call that names no array means that one
        self._layout = layout_of(self._array)
        self._whole_shape = (*grid.shape, *self._array.shape[len(grid.shape):])
        #: Selects the block's own cells from the field's array.
        self.owned = self._slices([0] * 3, grid.block.shape)

    @property
    def array(self) -> Array:
        """The array that the field is bound to. It raises ValueError if only the program can know which that is."""
        if not self._is_bound:
            raise ValueError("this field has several arrays, so name the one that you mean, as in grid.exchange(u[step]) or "
                             "field.gather(u[step]); in a checkpoint's loop, field.bind lasts only until the next step or save")
        return self._array

    def bind(self, array: Array) -> None:
        """Moves the field to another array of the same layout, between exchanges.

        A checkpoint does not save the binding, so one that is made in its loop lasts only until its next step or save.
        """
        check(lib.halyard_grid_bind(self._grid._handle, self._index, first_element(self._alike(array, writable=True)), 0))
        self._array, self._is_bound = array, True

    def _lend(self, array: Array) -> None:
        """Binds the field for one exchange. If that moves it, a later call must name its array too."""
        stays_bound = self._is_bound and address_of(array) == address_of(self._array)
        self.bind(array)
        self._is_bound = stays_bound

    def _alike(self, array: Array, writable: bool = False) -> Array:
        if layout_of(checked(array, "the field", writable)) != self._layout:
            raise ValueError("the shape, strides and dtype must be {}, {} and {}".format(*self._layout))
        return array

    def regions(self, row_cells: int = 1) -> tuple[Slices, list[Slices]]:
        """Returns the interior, which a stencil can compute during an exchange, and the parts that must wait for it.

        No row, along the contiguous axis, is cut into parts shorter than ``row_cells``. The interior may then be empty.
        """
        regions = ffi.new("halyard_regions*")
        check(lib.halyard_grid_vector_regions(self._grid._handle, [self._index], 1, row_cells, regions))
        return (self._slices(regions.interior.low, regions.interior.high),
                [self._slices(box.low, box.high) for box in regions.boundary[0:regions.boundary_count]])

    def gather(self, array: Array | None = None, *, root: int | None = None) -> Any:
        """Returns the whole field, without ghost cells, at the member ``root``, and None at the others. Collective.

        With no ``root`` every member gets it, which is for small grids. ``array`` holds this member's block, here and
        in the next three methods. By default it is the one that the field is bound to.
        """
        group = self._grid.group
        with group._arguments():
            whole = np.empty(self._whole_shape, self._array.dtype) if root in (None, group.member) else None
        self._move(_GATHER, array, whole, root or 0)
        return group.broadcast(whole) if root is None and whole is not None else whole

    def scatter(self, whole: Array | None, array: Array | None = None, *, root: int = 0) -> None:
        """Gives each member its cells of ``whole``, which only the member ``root`` needs. Collective."""
        with self._grid.group._arguments():
            if root == self._grid.group.member:
                whole = checked(whole, "the whole field")
                if (whole.shape, whole.dtype) != (self._whole_shape, self._array.dtype):
                    raise ValueError(f"the whole field must be {self._array.dtype} of shape {self._whole_shape}, "
                                     f"not {whole.dtype} of shape {whole.shape}")
            dense = np.ascontiguousarray(whole) if root == self._grid.group.member else None
        self._move(_SCATTER, array, dense, root)

    def read_npy(self, path: str | os.PathLike[str], array: Array | None = None) -> None:
        """Gives each member its cells of a ``.npy`` file of the field's shape and dtype. Collective."""
        self._move(_READ_NPY, array, path, 0)

    def write_npy(self, path: str | os.PathLike[str], array: Array | None = None) -> None:
        """Writes the whole field as one ``.npy`` file. Collective. Only member 0 opens it, and holds 2 MiB at a time."""
        self._move(_WRITE_NPY, array, path, 0)

    def _move(self, call: int, array: Array | None, other: Any, root: int) -> None:
        with self._grid.group._arguments():
            array = self._alike(self.array if array is None else array, writable=call in (_SCATTER, _READ_NPY))
            root, size = int(ffi.new("int*", root)[0]), getattr(other, "nbytes", 0)
            pointer = c_string(os.fsdecode(other)) if call >= _READ_NPY else ffi.NULL if other is None else first_element(other)
        check(lib.halyard_grid_move(self._grid._handle, self._index, call, first_element(array), array.dtype.str.encode(),
                                    pointer, size, root))

    def _slices(self, low: Sequence[int], high: Sequence[int]) -> Slices:
        return tuple(slice(ghost + start, ghost + stop) for (ghost, _), start, stop in zip(self._widths, low, high))


def _field_type(dtype: np.dtype[Any]) -> int:
    if dtype in _REAL_TYPES:
        return int(_REAL_TYPES[dtype])
    if dtype.kind not in "biuf" or dtype.itemsize > 8:
        raise TypeError(f"a field cannot hold {dtype}")
    return int(getattr(lib, f"HALYARD_FIELD_INT{8 * dtype.itemsize}"))


def open_fields() -> list[Field]:
    return [field for grid in list(_job.open_grids) for field in grid._fields]
