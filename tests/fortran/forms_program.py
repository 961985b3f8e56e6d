"""Writes a program that gives every form of argument to every call that takes an array.

    forms_program.py FILE [untyped]

`untyped` is for gfortran 15 and later, whose `_bytes` calls take an array as a type(*). They move a part of each element
rightly. A checkpoint stops the program if the first axis has gaps, which allocatables.f90 tests.

A call must move just the form's six elements, in order. Where the tables say so it must refuse, and change nothing.
"""
import sys
from pathlib import Path

UNTYPED = "untyped" in sys.argv[2:]

# What a form is, and so which calls refuse it.
WHOLE, GAPS, BACKWARDS, PART = "contiguous", "a section with gaps", "one that runs backwards", "a part of each element"

FORMS = {
    "fixed": WHOLE,
    "allocated_": WHOLE,
    "holder%values": WHOLE,
    "levels(:, :, 2)": WHOLE,
    "assumed_size(:, 1:2)": WHOLE,
    "large(2:4, 2:3)": GAPS,
    "large(5:1:-2, 4:1:-3)": BACKWARDS,
    "to_section": GAPS,
    "assumed_shape": GAPS,
    "cells%p": PART,
    "cells(:, :)%p": PART,
    "large_cells(2:4, 2:3)%p": PART,
    "to_cells%p": PART,
    "dummy_cells%p": PART,
    "polymorphic(2:4, 2:3)%p": PART,
    "to_part": PART,
    "to_large_part(2:4, 2:3)": PART,
    "associated_part": PART,
}

# Each has the forms that it refuses, and statements about the form X. A call's name has `~` where `_bytes` goes, and its
# arguments `#` for the count. One that READS must copy X to `seen`, and one that WRITES must copy `given` to X.
READS = {
    "put": ((), "call halyard_put~(remote, X#, 0, stat); call halyard_quiet(); seen = remote"),
    "put_signal": ((), "call halyard_put_signal~(remote, X#, words(7), 1_8, HALYARD_SIGNAL_SET, 0, stat);"
                       "call halyard_quiet(); seen = remote"),
    "allgather from": ((), "call halyard_allgather~(group, X, seen#, stat)"),
    "pack": ((), "call halyard_halo_pack~(halo, 1, X#, stat); if (stat /= 0) return; call halyard_halo_start(halo);"
                 "call halyard_halo_wait(halo); call halyard_halo_unpack~(halo, 1, seen#)"),
    "scatter": ((), "call halyard_grid_add_field(grid, seen, 0); call halyard_grid_commit(grid);"
                    "call halyard_grid_scatter(grid, 1, X, 0, stat)"),
    "add_field": ((PART,), "call halyard_grid_add_field(grid, X, 0, stat=stat); if (stat /= 0) return;"
                           "call halyard_grid_commit(grid); call halyard_grid_gather(grid, 1, seen, 0)"),
}
WRITES = {
    "get": ((), "remote = given; call halyard_get~(X, remote#, 0, stat)"),
    "allgather into": ((), "call halyard_allgather~(group, given, X#, stat)"),
    "broadcast": ((), "X = given; call halyard_broadcast~(group, X#, 0, stat); if (stat /= 0) X = blank"),
    "allreduce": ((), "X = given; call halyard_allreduce(group, X, HALYARD_SUM, stat)"),
    "unpack": ((), "call halyard_halo_pack~(halo, 1, given#); call halyard_halo_start(halo); call halyard_halo_wait(halo);"
                   "call halyard_halo_unpack~(halo, 1, X#, stat)"),
    "gather": ((), "call halyard_grid_add_field(grid, given, 0); call halyard_grid_commit(grid);"
                   "call halyard_grid_gather(grid, 1, X, 0, stat)"),
    "bind": ((PART,), "alias => X; call halyard_grid_add_part(grid, alias, 0); call halyard_grid_commit(grid);"
                      "call halyard_grid_bind(grid, 1, X, stat); if (stat == 0) call halyard_grid_scatter(grid, 1, given, 0)"),
    "add_part": ((), "alias => X; call halyard_grid_add_part(grid, alias, 0); call halyard_grid_commit(grid);"
                     "call halyard_grid_bind_part(grid, 1, alias); call halyard_grid_scatter(grid, 1, given, 0, stat)"),
    "checkpoint_add": ((GAPS, BACKWARDS, PART), "call halyard_checkpoint_add~(checkpoint, 'x', X#, stat); if (stat /= 0) return;"
                                     "call halyard_checkpoint_restore(checkpoint, step, stat); X = given;"
                                     "call halyard_checkpoint_save(checkpoint, 1); call halyard_checkpoint_wait(checkpoint);"
                                     "X = blank; call halyard_checkpoint_restore(checkpoint, step, stat)"),
    # These three find no such array or fields, and must leave the program's arrays where they are.
    "changed": ((), "call halyard_checkpoint_changed(checkpoint, X, step); X = given"),
    "free": ((), "call halyard_free(X, step); X = given; call begin_again()"),
    "exchange": ((), "call halyard_grid_add_field(grid, seen, 0); call halyard_grid_commit(grid); list%p = 1;"
                     "call halyard_grid_exchange(grid, list%p); call halyard_grid_start(grid, list%p);"
                     "call halyard_grid_wait(grid); list%p = 0; X = given"),
}

MODULE = """
module forms_of_{name}
  use, intrinsic :: iso_c_binding
  use expectations
  use halyard
  implicit none
  private
  public :: try_{name}
  type number
    integer :: value
  end type
  {element}, parameter :: blank = {blank}
  type cell
    integer :: before = 0
    {element} :: p = blank
  end type
  type, extends(cell) :: wide_cell
    integer :: after = 0
  end type
  type holds_values
    {element}, allocatable :: values(:, :)
  end type
  {element}, target :: fixed(3, 2), large(5, 4), levels(3, 2, 3), given(3, 2), seen(3, 2)
  {element}, allocatable, target :: allocated_(:, :)
  {element}, pointer :: remote(:, :)
  type(holds_values), target :: holder
  type(wide_cell), target :: large_cells(5, 4)
  type(wide_cell), allocatable, target :: cells(:, :), list(:)
  integer(8), pointer :: words(:)
  integer(c_intptr_t) :: places(2)
  integer :: stat, step, tag = {tag}
  type(halyard_group) :: group
  type(halyard_grid) :: grid
  type(halyard_halo) :: halo
  type(halyard_checkpoint) :: checkpoint

contains

  subroutine try_{name}()
    allocate (allocated_(0:2, 0:1), holder%values(3, 2), cells(3, 2), list(1))
    places = [loc(cells), loc(list)]
    given = reshape(transfer([1, 2, 3, 4, 5, 6], given), [3, 2])
    {trials}
  end subroutine

  ! A refusal may break its group, so each trial has its own.
  subroutine make_objects()
    character(8) :: name
    tag = tag + 1
    write (name, '(i0)') tag
    call halyard_alloc(words, 7)
    call c_f_pointer(c_loc(words), remote, [3, 2])
    call halyard_group_create([0], tag, group)
    call halyard_grid_create(HALYARD_WORLD, [3, 2], grid)
    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(0, 1, 1, 24, 24)], halo)
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name=name)
  end subroutine

  subroutine begin_again()
    call begin_another_job()
    call make_objects()
  end subroutine

  subroutine set_up()
    fixed = blank; large = blank; levels = blank; allocated_ = blank; holder%values = blank; seen = blank
    cells = wide_cell(); large_cells = wide_cell()
    stat = HALYARD_OK
    call make_objects()
  end subroutine

  subroutine judge(trial, is_refused)
    character(*), intent(in) :: trial
    logical, intent(in) :: is_refused
    call expect(all(places == [loc(cells), loc(list)]), trial//' leaves the arrays in their places')
    call expect(stat == merge(HALYARD_BAD_ARRAY, HALYARD_OK, is_refused), trial//' has the right status')
    if (.not. is_refused) call expect(all(transfer(seen, [0]) == transfer(given, [0])), trial//' moves its elements')
    call expect(count([transfer(fixed, [0]), transfer(large, [0]), transfer(levels, [0]), transfer(allocated_, [0]), &
                       transfer(holder%values, [0]), transfer(cells, [0]), transfer(large_cells, [0])] /= 0) == &
                merge(0, 6, is_refused), trial//' changes nothing else')
    call halyard_checkpoint_destroy(checkpoint)
    call halyard_halo_destroy(halo)
    call halyard_grid_destroy(grid)
    call halyard_group_destroy(group, stat)
    call halyard_free(words)
  end subroutine
  {subroutines}
end module
"""

TRIAL = """
    call set_up()
    call trial_{number}(large(1:5:2, 3:), levels(:, :, 3), cells, large_cells)
    call judge('{title}', .{is_refused}.)"""

SUBROUTINE = """
  subroutine trial_{number}(assumed_shape, assumed_size, dummy_cells, polymorphic)
    {element}, target :: assumed_shape(0:, 0:), assumed_size(3, *)
    type(wide_cell), target :: dummy_cells(:, :)
    class(cell), target :: polymorphic(:, :)
    type(wide_cell), pointer :: to_cells(:, :)
    {element}, pointer :: to_section(:, :), to_part(:, :), to_large_part(:, :), alias(:, :)
    to_cells => cells; to_section => large(3:, ::2); to_part => cells(:, :)%p; to_large_part => large_cells%p
    associate (associated_part => large_cells(:3, 3:)%p)
      {statements}
    end associate
  end subroutine
"""


def trials(as_bytes):
    for call, (refused, statements) in (READS | WRITES).items():
        if as_bytes and "~" not in statements:
            continue
        if as_bytes and call != "allgather into" and not UNTYPED:
            refused += (PART,)
        statements = statements.replace("~", "_bytes" * as_bytes).replace("#", ", 24_8" * as_bytes)
        statements = statements.replace("return", "exit making")
        statements = f"making: block; {statements}; end block making"
        statements = f"X = given; {statements}; if (stat /= 0) X = blank" if call in READS else f"{statements}; seen = X"
        for form, kind in FORMS.items():
            if kind == BACKWARDS and call in ("add_field", "add_part", "bind"):  # the library itself takes no such field
                continue
            if call == "add_part" and form.startswith(("polymorphic", "to_large_part")):  # gfortran miscompiles `alias => X`
                continue
            if UNTYPED and as_bytes and call == "checkpoint_add" and (kind in (PART, BACKWARDS) or form == "assumed_shape"):
                continue
            yield f"{call}{' as bytes' * as_bytes}: {form}", kind in refused, statements.replace("X", form)


def module(name, element, blank, as_bytes):
    made = list(enumerate(trials(as_bytes)))
    return MODULE.format(
        name=name, element=element, blank=blank, tag=1000 * as_bytes,
        trials="".join(TRIAL.format(number=number, title=title, is_refused=is_refused) for number, (title, is_refused, _) in made),
        subroutines="".join(SUBROUTINE.format(number=number, element=element, statements=each[2]) for number, each in made))


PROGRAM = """
program forms_test
  use expectations
  use forms_of_integers
  use forms_of_structures
  use halyard
  call halyard_init()
  call try_integers()
  call try_structures()
  call halyard_finalize()
  call stop_if_any_failed()
end program
"""

if __name__ == "__main__":
    Path(sys.argv[1]).write_text(module("integers", "integer", "0", False) + module("structures", "type(number)", "number(0)", True) + PROGRAM)
