"""Calls that would mean something else than they seem to must not compile."""
import os
import subprocess
import tempfile
import unittest

PROGRAM = """
use halyard
implicit none
type holder
  real, allocatable :: time
  real, pointer :: speed
end type
type(holder), target :: state, states(2)
class(*), allocatable, target :: anything
type(halyard_halo) :: halo
logical, target :: flags(5)
integer(2) :: short
real(8) :: doubles(5)
real, pointer :: v(:)
real, target :: u(5)
real, target, asynchronous :: shared(5)
complex :: z(5)
type(halyard_grid) :: grid
type(halyard_block) :: block
type(halyard_checkpoint) :: checkpoint
integer :: ierr
{}
end
"""


def compiles(statements):
    with tempfile.TemporaryDirectory() as folder:
        command = [os.environ["FC"], "-I", os.environ["MODULES"], "-ffree-form", "-c", "-x", "f95", "-"]
        return subprocess.run(command, input=PROGRAM.format(statements), text=True, cwd=folder,
                              capture_output=True).returncode == 0


class Compiling(unittest.TestCase):
    def test_a_status_by_position_is_not_taken_for_a_member(self):
        self.assertTrue(compiles("call halyard_grid_block(grid, block, stat=ierr)"))
        self.assertFalse(compiles("call halyard_grid_block(grid, block, ierr)"))

    def test_the_manuals_count_is_refused_for_a_type_that_holds_addresses(self):
        for variable in "state", "states":
            call = "block\nuse iso_c_binding\ncall halyard_broadcast_bytes(HALYARD_WORLD, {0}, {1}({0}), 0)\nend block"
            self.assertTrue(compiles(call.format(variable, "sizeof")))
            self.assertFalse(compiles(call.format(variable, "c_sizeof")))

    def test_other_optional_integers_may_be_given_by_position(self):
        for call in ["halyard_grid_block(grid, block, 1, ierr)", "halyard_grid_block(grid, block, 1, stat=ierr)",
                     "halyard_grid_add_field(grid, u, 1, 'u', HALYARD_FILL_CORNERS)",
                     "halyard_grid_create(HALYARD_WORLD, [8], grid, [.true.], [0], 2)",
                     "halyard_checkpoint_create(HALYARD_WORLD, checkpoint, 'a', 'b', 'c', 'd', 20)"]:
            with self.subTest(call):
                self.assertTrue(compiles(f"call {call}"))

    def test_a_derived_type_is_taken_only_as_bytes(self):
        for call in ["broadcast{}(HALYARD_WORLD, X{}, 0)", "allgather{}(HALYARD_WORLD, X, X{})", "put{}(X, X{}, 0)",
                     "get{}(X, X{}, 0)", "halo_pack{}(halo, 1, X{})", "halo_unpack{}(halo, 1, X{})",
                     "checkpoint_add{}(checkpoint, 'a', X{})"]:
            typed, as_bytes = (f"call halyard_{call}".format(*form) for form in (("", ""), ("_bytes", ", sizeof(X)")))
            with self.subTest(call):
                self.assertTrue(compiles(typed.replace("X", "u")))
                self.assertFalse(compiles(typed.replace("X", "anything")))
                for variable in "state", "states":
                    self.assertFalse(compiles(typed.replace("X", variable)))
                    self.assertTrue(compiles(as_bytes.replace("X", variable)))

    def assert_only_the_first_compiles(self, call, right, *wrong):
        with self.subTest(call):
            self.assertEqual([each for each in (right, *wrong) if compiles(f"call halyard_{call}".format(each))], [right])

    def test_values_are_never_converted(self):
        for call in "put(u, {}, 0)", "get({}, u, 0)", "allgather(HALYARD_WORLD, {}, u)":
            self.assert_only_the_first_compiles(call, "v", "doubles", "ierr", "z")

    def test_a_call_takes_only_the_types_that_it_can_handle(self):
        self.assert_only_the_first_compiles("allreduce(HALYARD_WORLD, {}, HALYARD_SUM)", "z", "short", "flags")
        self.assert_only_the_first_compiles("grid_add_field(grid, {}, 1)", "u", "flags", "states")
        self.assert_only_the_first_compiles("broadcast(HALYARD_WORLD, u, {})", "1", "1.0")

    def test_an_address_is_kept_only_of_a_target(self):
        for call in "grid_add_field(grid, {}, 1)", "grid_bind(grid, 1, {})", "checkpoint_add(checkpoint, 'a', {})":
            self.assert_only_the_first_compiles(call, "u(2:)", "doubles", "u + 1", "u([1, 3])", "v([ierr])")
            self.assertTrue(compiles(f"call halyard_{call}".format("shared(::2)")))

    def test_a_part_is_a_whole_pointer(self):
        for call in "grid_add_part(grid, {}, 1)", "grid_bind_part(grid, 1, {})":
            self.assert_only_the_first_compiles(call, "v", "v(2:)", "u")


if __name__ == "__main__":
    unittest.main()
