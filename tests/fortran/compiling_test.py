"""Calls that would mean something else than they seem to must not compile."""
import os
import subprocess
import tempfile
import unittest

PROGRAM = """
use halyard
implicit none
real, target :: u(5)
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

    def test_other_optional_integers_may_be_given_by_position(self):
        for call in ["halyard_grid_block(grid, block, 1, ierr)", "halyard_grid_block(grid, block, 1, stat=ierr)",
                     "halyard_grid_add_field(grid, u, 1, 'u', HALYARD_FILL_CORNERS)",
                     "halyard_grid_create(HALYARD_WORLD, [8], grid, [.true.], [0], 2)",
                     "halyard_checkpoint_create(HALYARD_WORLD, checkpoint, 'a', 'b', 'c', 'd', 20)"]:
            with self.subTest(call):
                self.assertTrue(compiles(f"call {call}"))


class ComplexPart(unittest.TestCase):
    """A known bug, of gfortran 12."""

    def test(self):
        self.assertTrue(compiles("call halyard_broadcast(HALYARD_WORLD, z, 0)"))
        self.assertTrue(compiles("call halyard_broadcast(HALYARD_WORLD, z%im, 0)"), "a part of a complex array does not compile")


if __name__ == "__main__":
    unittest.main()
