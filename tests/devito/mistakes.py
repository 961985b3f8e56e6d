"""Run by two ranks."""
import unittest
from typing import Any

import numpy as np
from devito import ConditionalDimension, Eq, Function, Grid, Inc, Operator, TimeFunction, configuration, norm, switchconfig
from devito.exceptions import InvalidArgument
from devito.mpi import MPI
from devito.types import Array, Symbol

import halyard.devito
from watching import watch_steps


class Mistakes(unittest.TestCase):
    def setUp(self) -> None:
        self.grid = Grid((8, 8))
        self.enterContext(halyard.devito.checkpointed())
        self.u, self.f = TimeFunction(name="u", grid=self.grid, space_order=2), Function(name="f", grid=self.grid)
        self.step = Eq(self.u.forward, self.u + 1 + self.u.laplace * self.f)

    def assert_refused(self, operator: Any, complaint: str) -> None:
        self.assertRaisesRegex(ValueError, complaint, operator.apply, time_M=3)
        self.assertFalse(any(np.array(each.data).any() for each in operator.writes if each.is_DiscreteFunction))

    def test_operators_that_could_not_be_resumed(self) -> None:
        total = Symbol(name="total", dtype=np.float32)
        kept = TimeFunction(name="kept", grid=self.grid, save=5)
        self.assert_refused(Operator([self.step, Eq(self.f, self.f + 1), Eq(kept.forward, kept + self.f)]), "2 loops over time")
        self.assert_refused(Operator([Eq(self.f, self.f + 1), self.step]), "writes f outside")
        self.assert_refused(Operator([Eq(total, 0), self.step, Inc(total, self.u)]), "carries total")
        self.assert_refused(Operator(Eq(kept.forward, kept + 1), opt="buffering"), "carries keptb")

    def test_an_array_that_the_loop_updates_is_refused(self) -> None:
        memory = Array(name="memory", dimensions=self.grid.dimensions, dtype=np.float32)
        self.assert_refused(Operator([Eq(memory, 0), Eq(self.u.forward, self.u + 1 + memory), Eq(memory, memory + self.u.forward)]),
                            "carries memory")

    def test_an_array_that_only_the_loop_fills_is_refused(self) -> None:
        lagged = Array(name="lagged", dimensions=self.grid.dimensions, grid=self.grid, dtype=np.float32).indexify()
        time = self.grid.time_dim
        for when in ConditionalDimension("tenth", time, factor=10), ConditionalDimension("early", time, condition=time < 1), time:
            fill, step = Eq(lagged, self.u, implicit_dims=when), Eq(self.u.forward, self.u + 1 + lagged)
            for equations, language in ([fill, step], "C"), ([step, fill], "openmp"):
                self.assert_refused(Operator(equations, language=language), "carries lagged")

    def test_a_norm_over_time_runs_as_ever(self) -> None:
        kept = TimeFunction(name="kept", grid=self.grid, save=4)
        kept.data[:] = 1
        self.assertEqual(norm(kept), 16)

    def test_one_without_a_time_loop_runs_as_ever(self) -> None:
        Operator(Eq(self.f, 2)).apply()
        self.assertTrue((np.array(self.f.data) == 2).all())

    def test_other_modes_of_mpi(self) -> None:
        for mode in "basic", "full":
            with switchconfig(mpi=mode):
                self.assert_refused(Operator(self.step), f"DEVITO_MPI={mode}; set it to diag2")

    def test_wrong_arguments_leave_the_operator_usable(self) -> None:
        operator = Operator(self.step)
        self.assertRaisesRegex(TypeError, "no option 'interval'", self.enterContext, halyard.devito.checkpointed(interval=3))
        self.assertRaises(InvalidArgument, operator.apply, time_M=4, unknown=1)
        for _ in range(2):  # the same run may come twice
            self.u.data[:] = 0
            operator.apply(time_M=4)
            self.assertTrue((np.array(self.u.data[1]) == 5).all())

    def test_a_grid_of_some_of_the_ranks(self) -> None:
        u = TimeFunction(name="u", grid=Grid((8, 8), comm=MPI.COMM_SELF))
        operator = Operator(Eq(u.forward, u + 1))
        self.assertRaisesRegex(ValueError, "1 of the job's 2 ranks", operator.apply, time_M=4)
        self.assertFalse(np.array(u.data).any())

    def test_ctrl_c_stops_the_loop(self) -> None:
        def interrupt() -> None:
            raise KeyboardInterrupt
        steps = watch_steps(3, interrupt)
        self.addCleanup(watch_steps, 0, None)
        self.assertRaises(KeyboardInterrupt, Operator(self.step).apply, time_M=9)
        self.assertEqual((steps, np.array(self.u.data).max()), ([0, 1, 2, 3], 3))


configuration["log-level"] = "WARNING"
unittest.main()
