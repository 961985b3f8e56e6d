"""The grid object, which fills the ghost cells of the program's own arrays."""
from __future__ import annotations

import dataclasses
import sys
import traceback
import zlib
from typing import Any, Callable, Literal, Sequence, Tuple, Union

import numpy as np
from numpy.typing import DTypeLike

from . import _job
from ._arrays import Array, Shape, as_shape, checked, first_element
from ._errors import CollectiveArguments, check, result_of
from ._group import Group, world
from ._halo import NO_MEMBER
from ._library import c_string, choose, ffi, lib, sized
from ._mistakes import ForgottenBind

Ghost = Union[int, Sequence[Union[int, Tuple[int, int]]]]
Slices = Tuple[slice, ...]

_ORDERS = {"C": lib.HALYARD_ORDER_C, "F": lib.HALYARD_ORDER_FORTRAN}
_FILLS = {"faces": lib.HALYARD_FILL_FACES, "edges": lib.HALYARD_FILL_EDGES, "corners": lib.HALYARD_FILL_CORNERS}
_PLACEMENTS = {"by_host": lib.HALYARD_PLACE_BY_HOST, "last_fastest": lib.HALYARD_PLACE_LAST_FASTEST,
               "first_fastest": lib.HALYARD_PLACE_FIRST_FASTEST}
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
        blocks: How many blocks each axis is cut into. The library chooses where it is 0.
        min_block: The library cuts no block thinner than this. Give the widest ghost region that you will use.
        order: Whether the arrays are in C or in Fortran order.
        placement: Which member gets which block. ``"last_fastest"`` is as in ``MPI_Cart_create``.
    """

    def __init__(self, shape: Shape, *, periodic: bool | Sequence[bool] = False, group: Group = world,
                 blocks: int | Sequence[int] = 0, min_block: int = 1, order: Literal["C", "F"] = "C",
                 placement: Literal["by_host", "last_fastest", "first_fastest"] = "by_host") -> None:
        self.shape, self.group, self._order = as_shape(shape), group, order
        if not 1 <= len(self.shape) <= 3:
            raise ValueError(f"a grid has one to three dimensions, not {len(self.shape)}")
        options = sized("halyard_grid_options", dimensions=len(self.shape), cells=self.shape,
                        periodic=[bool(wraps) for wraps in self._for_each_axis(periodic, "periodic")],
                        blocks=self._for_each_axis(blocks, "blocks"), min_block_cells=min_block,
                        order=choose("order", order, _ORDERS), placement=choose("placement", placement, _PLACEMENTS))
        self._handle = result_of("halyard_grid", lib.halyard_grid_create, group._handle, options)
        self._fields: list[Field] = []
        self._forgotten_bind = ForgottenBind()
        self._moved: dict[Field, Array] = {}  # by a restore, with the arrays that the library still points into
        self.block = self.block_of(group.member)  #: this member's block
        _grids.append(self)

    def close(self) -> None:
        """Destroys the object. Collective if it was committed."""
        status = lib.halyard_grid_destroy(self._handle)
        if self in _grids:
            _grids.remove(self)
        check(status)
        self._forgotten_bind.on_end()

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

    def add_field(self, array: Array, ghost: Ghost, *, fill: Literal["faces", "edges", "corners"] = "faces",
                  name: str | None = None) -> Field:
        """Adds a field, whose array holds this member's block and its ghost cells. It may be a strided view.

        Args:
            array: A further, last axis holds the components of each cell, side by side in memory.
            ghost: The width of the ghost region: one number, one for each axis, or a (low, high) pair for each.
            fill: ``"faces"`` is enough for a star stencil, and a box stencil needs ``"corners"``.
            name: For error messages.
        """
        widths, axes = self._widths(ghost), len(self.shape)
        wanted = self._padded_shape(widths)
        if checked(array, "the field", writable=True).shape[:axes] != wanted or array.ndim > axes + 1:
            raise ValueError(f"the block {self.block.shape} and its ghost cells need the shape {wanted}, not {array.shape}")
        components = array.shape[axes] if array.ndim > axes else 1
        if components == 0 or (components > 1 and array.strides[axes] != array.itemsize):
            raise ValueError("the components of a cell must lie side by side in memory")
        # The library knows other types only by their size. It compares the members' names too, so those carry the rest.
        is_known = array.dtype in _REAL_TYPES or (array.dtype.kind == "i" and array.dtype.isnative) or self.group._is_mixed()
        kept_name = c_string(name if is_known else f"{name or len(self._fields)} of {array.dtype}")
        described = sized("halyard_field", name=kept_name, type=_field_type(array.dtype), components=components,
                          ghost=widths, fill=choose("fill", fill, _FILLS), data=first_element(array), extent=wanted,
                          stride=array.strides[:axes])
        self._fields.append(Field(self, result_of("int", lib.halyard_grid_add_field, self._handle, described), array, widths))
        return self._fields[-1]

    def commit(self) -> None:
        """Compares the members' fields, and opens the paths to the neighbours. Collective."""
        check(lib.halyard_grid_commit(self._handle))

    def start(self, *fields: Field) -> None:
        """Starts to fill the ghost cells of these fields, or of all. The block's own cells may be changed at once."""
        check(lib.halyard_grid_start(self._handle, self._prepare(fields), len(fields)))

    def wait(self) -> None:
        """Completes the exchange. Ghost cells beyond an open end are never written."""
        check(lib.halyard_grid_wait(self._handle))

    def test(self) -> bool:
        """Completes the exchange and returns True if every neighbour's cells have arrived. It does not wait."""
        return bool(result_of("int", lib.halyard_grid_test, self._handle))

    def exchange(self, *fields: Field) -> None:
        """:meth:`start`, and then :meth:`wait`."""
        check(lib.halyard_grid_exchange(self._handle, self._prepare(fields), len(fields)))

    def _prepare(self, fields: Sequence[Field]) -> Any:
        """Returns the list of fields for an exchange."""
        with CollectiveArguments(lib.halyard_grid_start, self._handle, ffi.NULL, 1):
            for field in list(self._moved):
                field.bind(field._array)
            if not all(isinstance(field, Field) and field._grid is self for field in fields):
                raise TypeError("give the fields that this grid's add_field returned")
            self._forgotten_bind.on_exchange(fields or self._fields)
            for field in fields or self._fields:
                for observer in field._observers:
                    observer(field)
        return [field._index for field in fields] or ffi.NULL

    def _for_each_axis(self, value: Any, what: str) -> list[Any]:
        values = [value] * len(self.shape) if np.isscalar(value) else list(value)
        if len(values) != len(self.shape):
            raise ValueError(f"{what} has {len(values)} entries, and the grid has {len(self.shape)} axes")
        return values

    def _widths(self, ghost: Ghost) -> list[tuple[int, int]]:
        pairs = (np.broadcast_to(width, 2) for width in self._for_each_axis(ghost, "ghost"))
        return [(int(low), int(high)) for low, high in pairs]

    def _padded_shape(self, widths: list[tuple[int, int]]) -> tuple[int, ...]:
        return tuple(low + length + high for length, (low, high) in zip(self.block.shape, widths))


class Field:
    """One quantity on a grid. :meth:`Grid.add_field` makes it."""

    def __init__(self, grid: Grid, index: int, array: Array, widths: list[tuple[int, int]]) -> None:
        self._grid, self._index, self._array, self._widths = grid, index, array, widths
        self._made_at = _place_in_the_code()
        self._binds = 0
        self._was_held = self._was_asked = False  # its present array, by the program
        self._observers: list[Callable[[Field], None]] = []  # of its exchanges
        self._layout = array.shape, array.strides, array.dtype
        #: Selects the block's own cells from the field's array.
        self.owned = self._slices([0] * 3, grid.block.shape)

    @property
    def array(self) -> Array:
        """The array that the field is bound to."""
        self._was_asked = True
        return self._array

    def bind(self, array: Array) -> None:
        """Moves the field to another array of the same layout, between exchanges, as when time levels rotate."""
        if (checked(array, "the field", writable=True).shape, array.strides, array.dtype) != self._layout:
            raise ValueError("the shape, strides and dtype must be {}, {} and {}".format(*self._layout))
        check(lib.halyard_grid_bind(self._grid._handle, self._index, first_element(array), 0))
        self._grid._forgotten_bind.on_bind(self)
        self._array = array
        self._binds += 1
        self._was_held = self._was_asked = False
        self._grid._moved.pop(self, None)

    def _move(self, entry: Array, offset: int) -> None:
        """Binds the field to a place in ``entry`` before the next exchange. Its group may not have recovered yet."""
        shape, strides, dtype = self._layout
        self._grid._moved.setdefault(self, self._array)
        self._array = entry if (entry.shape, entry.strides, entry.dtype) == self._layout else np.ndarray(
            shape, dtype, np.asarray(entry).reshape(-1, order="A"), offset, strides)

    def _has_moved(self) -> bool:
        return self._grid._moved.get(self, self._array) is not self._array

    def regions(self) -> tuple[Slices, list[Slices]]:
        """Returns the interior, which a stencil can compute during an exchange, and the parts that must wait for it."""
        regions = ffi.new("halyard_regions*")
        check(lib.halyard_grid_regions(self._grid._handle, [self._index], 1, regions))
        return (self._slices(regions.interior.low, regions.interior.high),
                [self._slices(box.low, box.high) for box in regions.boundary[0:regions.boundary_count]])

    def gather(self) -> Array:
        """Returns the whole field, without ghost cells, at every member. Collective. It is for small grids."""
        grid, cell = self._grid, self._array.shape[len(self._grid.shape):]
        blocks = [grid.block_of(member) for member in range(grid.group.size)]
        mine = np.zeros((*np.max([block.shape for block in blocks], axis=0), *cell), self._array.dtype)
        mine[tuple(map(slice, grid.block.shape))] = self._array[self.owned]
        whole = np.empty((*grid.shape, *cell), mine.dtype)
        for block, part in zip(blocks, grid.group.allgather(mine)):
            whole[block.slices] = part[tuple(map(slice, block.shape))]
        return whole

    def _slices(self, low: Sequence[int], high: Sequence[int]) -> Slices:
        return tuple(slice(ghost + start, ghost + stop) for (ghost, _), start, stop in zip(self._widths, low, high))


def _place_in_the_code() -> int:
    """A digest of the calls that have led here. Once the program has been edited, no line stands for another."""
    digest = 0
    for frame, line in traceback.walk_stack(sys._getframe(1)):
        code = frame.f_code
        lines = code.co_linetable if sys.version_info >= (3, 10) else code.co_lnotab
        digest = zlib.crc32(ascii((code.co_name, (line or 0) - code.co_firstlineno)).encode() + code.co_code + lines, digest)
    return digest


def _field_type(dtype: np.dtype[Any]) -> int:
    if dtype in _REAL_TYPES:
        return int(_REAL_TYPES[dtype])
    if dtype.kind not in "biuf" or dtype.itemsize > 8:
        raise TypeError(f"a field cannot hold {dtype}")
    return int(getattr(lib, f"HALYARD_FIELD_INT{8 * dtype.itemsize}"))


_grids: list[Grid] = _job.open_grids


def _check_open_grids() -> None:
    for grid in _grids:
        grid._forgotten_bind.on_end()


_job.final_checks.append(_check_open_grids)
