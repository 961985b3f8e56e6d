"""A restore gives each rank the state that it had, in the roles that it had, or an error."""
import platform
import re
import textwrap
import unittest
from typing import Any

from harness import Job
from scripts import COUNT, PYTHON, Test

# Each shot makes its own grid, and adds to the rank's block of an image.
LATER_GRID = """
halyard.init(resilient=True)
image = np.zeros((4, 4, 4))
def shot(number):
    grid = halyard.Grid((8, 8, 8), blocks=2, periodic=True)
    i, j, k = np.ogrid[grid.block.slices]
    image[...] += 64 * i + 8 * j + k
    assert (image == (64 * i + 8 * j + k) * (number + 1)).all(), "another rank's block"
    grid.close()
loop(halyard.Checkpoint({"image": image}, directory="saved", interval_steps=1), shot)
halyard.finalize()
"""

PROPOSAL = """
from halyard._library import ffi, lib
halyard.init(resilient=True)
assert lib.halyard_grid_propose(halyard.world._handle, ffi.new("int[3]"), ffi.new("int[8]")) == 0
loop(halyard.Checkpoint({"block": np.zeros(8)}, directory="saved", interval_steps=5), lambda step: None)
halyard.finalize()
"""

# The restart skips the first shot, and so never makes its grid. The ghost cells hold what no exchange would give them.
SHOTS = """
halyard.init(resilient=True)
grids = []
def shot(number):
    grids.append(grid := halyard.Grid(10 + 2 * number))
    u = grid.zeros(ghost=1)
    if os.environ["FIELD"]:
        grids.append(grid.add_field(u, ghost=1))
    def advance(step):
        u[...] += 1 + halyard.rank()
        if (number, step) == (1, 5):
            die_once()
    loop(halyard.Checkpoint({"u": u}, name="shot", interval_steps=5), advance)
    assert (u == STEPS * (1 + halyard.rank())).all(), u
loop(halyard.Checkpoint({"total": np.zeros(1)}, interval_steps=1), shot, 2)
halyard.finalize()
"""

LEVELS = """
halyard.init(resilient=True)
grid = halyard.Grid(10, periodic=True)
levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
field = grid.add_field(levels[0], ghost=1)
grid.commit()
def advance(step):
    if step == int(os.environ["DIE"]):
        die_once()
    field.bind(levels[0 if os.environ["SWAP"] else step % 2])
    grid.exchange()
    if os.environ["SWAP"]:
        levels.reverse()
loop(halyard.Checkpoint({"a": levels[0], "b": levels[1]}, interval_steps=5), advance, 20)
halyard.finalize()
"""

# The state is made once in each process.
REJOINS = """
halyard.init(resilient=True, will_rejoin=True)
u = np.zeros(1, int)
def advance(step):
    halyard.world.barrier()
    u[...] += 1
    if step == 3:
        die_once()
while True:
    try:
        loop(halyard.Checkpoint({"u": u}, interval_steps=100), advance)
        break
    except halyard.PeerFailed:
        halyard.rejoin()
say("result", u[0])
halyard.finalize()
"""


class OneOfTwoDisks(Test):
    def start_on(self, disks: str, steps: int, **settings: str) -> Job:
        """Each letter is a host's disk."""
        links = f"{disks}-{len(settings)}"
        for host, disk in enumerate(disks):
            (self.folder / disk).mkdir(mode=0o700, exist_ok=True)
            (self.folder / f"{links}-{host}").symlink_to(disk)
        return self.start("main.py", 1, hosts=2, options=f"--checkpoint-dir {links}-{{host}}/disk", DIRECTORY="", STEPS=steps, **settings)

    def test_is_too_few_unless_the_user_insists(self) -> None:
        self.write(COUNT)
        self.assertEqual(self.lines(self.start_on("ab", 7))[0], "from 0")
        self.assertEqual(self.lines(self.start_on("cb", 12, HALYARD_FORCE_RESUME="on"))[0], "from 5")
        status, lines, errors = self.outcome(self.start_on("ad", 12))
        self.assertEqual((status, lines), (1, []), errors)
        self.assertIn("HALYARD_FORCE_RESUME=on goes on from step 5", errors)
        self.assertEqual(self.lines(self.start_on("ba", 12, HALYARD_FORCE_RESUME="on"))[0], "from 10")


class OtherHosts(Test):
    def test_a_grid_that_is_made_after_the_restore_gives_each_rank_its_old_block(self) -> None:
        self.write(LATER_GRID)
        for hosts, first, steps in (4, 0, 3), (3, 2, 5), (3, 4, 7):
            self.assertEqual(self.lines(self.start(ranks=8, hosts=hosts, STEPS=steps)), [f"from {first}"])

    def test_a_place_that_was_proposed_before_the_restore_is_refused(self) -> None:
        self.write(PROPOSAL)
        self.lines(self.start(ranks=8, hosts=4))
        self.assert_fails(self.start(ranks=8, hosts=3), "Mismatch.*saved on other hosts")
        self.assertEqual(self.lines(self.start(ranks=8, hosts=4)), ["from 10"])

    def test_one_that_the_old_hosts_would_have_proposed_too_is_not(self) -> None:
        self.write(PROPOSAL)
        self.lines(self.start(hosts=2))
        self.assertEqual(self.lines(self.start()), ["from 10"])


class OtherGrids(Test):
    def test_one_that_a_restart_does_not_make_again_refuses_nothing(self) -> None:
        self.write(SHOTS)
        self.assertEqual(self.lines(self.start(options="--restarts 1", FIELD=""))[-1], "from 5")

    def test_nor_does_it_have_a_field_cut_anew(self) -> None:
        self.write(SHOTS)
        self.assertEqual(self.lines(self.start(options="--restarts 1", FIELD="yes"))[-1], "from 5")


class SwappedLevels(Test):
    def test_a_restart_that_puts_them_into_each_others_roles_fails(self) -> None:
        self.write(LEVELS)
        self.assert_fails(self.start(options="--restarts 2", SWAP="yes", DIE=8), "step 5 has exchanged other arrays")

    def test_so_does_one_after_a_failure_in_the_saved_step_and_a_task_is_not_tried_elsewhere(self) -> None:
        self.write(LEVELS.replace("grid.exchange()", "grid.exchange(), step == 5 and die_once(), halyard.world.barrier()"))
        job = self.start(options="--restarts 5 --tasks 1 --ranks-per-task 2", ranks=6, hosts=3, SWAP="yes", DIE=-1)
        self.assert_fails(job, "step 5 has exchanged other arrays")

    def test_entries_in_another_order_are_not_taken_for_them(self) -> None:
        self.write(LEVELS.replace('{"a": levels[0], "b": levels[1]}', 'dict([*zip("ab", levels)][::1 - 2 * halyard.incarnation()])'))
        self.assertEqual(self.lines(self.start(options="--restarts 1", SWAP="", DIE=8)), ["from 0", "from 5"])

    def test_those_that_are_chosen_by_the_step_or_happen_to_be_right_go_on(self) -> None:
        self.write(LEVELS)
        self.assertEqual(self.lines(self.start(options="--restarts 1", SWAP="", DIE=8)), ["from 0", "from 5"])
        self.assertEqual(self.lines(self.start(options="--restarts 1", SWAP="yes", DIE=13)), ["from 0", "from 10"])

    def test_a_binding_does_not_outlast_a_step_even_if_its_field_was_made_inside_the_loop(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            grid = halyard.Grid(10, periodic=True)
            levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
            checkpoint = halyard.Checkpoint(dict(zip("ab", levels)), interval_steps=5)
            def work(first):
                field = grid.add_field(levels[0], ghost=1)
                grid.commit()
                for step in range(first, STEPS):
                    checkpoint.step(step)
                    grid.exchange()
                    field.bind(levels[1 - step % 2])
            checkpoint.run(work)""")
        self.assert_fails(self.start(), "field.bind lasts only until the next step")


class LevelLeftOut(Test):
    def restarted(self, at_start: str = "pass", before_exchange: str = "pass", has_two_fields: bool = False) -> Job:
        """Only the even level is kept, and the restart is at step 5."""
        self.write(f"""
            halyard.init(resilient=True)
            grid = halyard.Grid((10, 3), periodic=True)
            even, odd = levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
            fields = [grid.add_field(level, ghost=1) for level in levels[:1 + {has_two_fields}]]
            grid.commit()
            def advance(step, begun=[]):
                if not begun:
                    begun.append(step)
                    {at_start}
                if step == 8:
                    die_once()
                {before_exchange}
                for number, field in enumerate(fields):
                    field.bind(levels[(step + number) % 2])
                grid.exchange()
                levels[1 - step % 2][1:-1, 1:-1] = levels[step % 2][1:-1, 1:-1] + 1
            loop(halyard.Checkpoint(dict(even=even), interval_steps=5), advance)
            halyard.finalize()""")
        return self.start(options="--restarts 1")

    def test_a_restart_that_has_lost_its_cells_fails(self) -> None:
        self.assert_fails(self.restarted(), "step 5 has exchanged an array that the checkpoint does not keep")

    def test_a_step_whose_save_never_counted_is_not_compared(self) -> None:
        """The save of step 9 fails at a flush, so the restart is at step 6, and goes on with other random values."""
        self.write("""
            import resource
            halyard.init(resilient=True)
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40,) * 2)
            grid, log = halyard.Grid(10, periodic=True), open("log", "w")
            kept, derived = levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
            field = grid.add_field(kept, ghost=1)
            grid.commit()
            checkpoint = halyard.Checkpoint(dict(kept=kept), interval_steps=3)
            def work(first):
                say("from", first)
                for step in range(first, STEPS):
                    derived[...] = 2 * kept
                    if (step, halyard.incarnation()) == (9, 0):
                        log.seek(1 << 40), log.write("lost")
                    checkpoint.step(step)
                    if step == 10:
                        die_once()
                    field.bind(levels[step % 2])
                    grid.exchange()
                    kept[...] += np.random.random()
            checkpoint.run(work)
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(options="--restarts 1")), ["from 0", "from 6"])

    def test_one_that_is_derived_again_or_is_scratch_or_is_exchanged_blindly_is_no_mistake(self) -> None:
        self.lines(self.restarted(at_start="odd[...] = even + 1"))
        self.lines(self.restarted(before_exchange="odd[...] = np.random.random()"))
        self.lines(self.restarted(has_two_fields=True))


class MemoryOnOtherRanks(Test):
    def test_a_member_holds_no_whole_part_of_a_smaller_job(self) -> None:
        self.write("""
            peak = lambda: int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) << 10
            halyard.init(resilient=True)
            grid = halyard.Grid((96, 256, 256))
            u, table = grid.zeros(ghost=1), np.zeros(200000)
            u[...] = -1
            field = grid.add_field(u, ghost=1)
            grid.commit()
            checkpoint = halyard.Checkpoint(dict(u=u, table=table), directory=os.environ["DIRECTORY"], interval_steps=1)
            checkpoint.mark_alike("table")
            def work(first):
                growth = (peak() - before) / u.nbytes
                cells = np.arange(96 << 16).reshape(grid.shape)[grid.block.slices]
                if first == 0:
                    u[field.owned], table[...] = cells, np.arange(200000)
                    return checkpoint.save(1)
                assert (u[field.owned] == cells).all() and (table == np.arange(200000)).all()
                print(growth)
            before = peak()
            checkpoint.run(work)
            halyard.finalize()""")
        for options, directory in ("--checkpoint-dir disk", ""), ("", "saved"):
            self.lines(self.start(ranks=1, options=options, DIRECTORY=directory))
            self.assertLess(max(map(float, self.lines(self.start(ranks=2, options=options, DIRECTORY=directory)))), 1.5)


class SkippedCall(Test):
    GROUP = "halyard.world"

    def test_no_restart_goes_on_from_what_the_shifted_calls_have_computed(self) -> None:
        self.write(f"""
            halyard.init(resilient=True)
            group = {self.GROUP}
            u = np.zeros(1, int)
            def advance(step):
                if (halyard.rank(), halyard.incarnation(), step) != (1, 0, 2):
                    u[...] += group.allreduce(step)
                if step == 8:
                    die_once()
            checkpoint = halyard.Checkpoint(dict(u=u), interval_steps=5)
            def work(first):
                for step in range(first, STEPS):
                    checkpoint.step(step)
                    advance(step)
                    if (halyard.rank(), step) == (1, 7):
                        checkpoint.wait()
            checkpoint.run(work)
            say("result", u[0])
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(ranks=2, options="--restarts 1"))[-1], "result 132", "the sum is of shifted calls")


class SkippedCallOfAnotherGroup(SkippedCall):
    GROUP = "halyard.Group([0, 1])"


class AbortWithZero(Test):
    def test_a_declared_file_is_whole_and_has_no_side_file(self) -> None:
        self.write("""
            halyard.init()
            report = halyard.open_file("report", "w")
            def advance(step):
                print(step, file=report)
                if step == 2:
                    halyard.abort(0)
            loop(halyard.Checkpoint({"u": np.zeros(1)}, interval_steps=1), advance)""")
        self.lines(self.start(ranks=1))
        self.assertEqual([(each.name, each.read_text()) for each in self.folder.glob("*report*")], [("report", "0\n1\n2\n")])

    def test_a_caller_that_waits_in_mpi_finalize_has_not_failed(self) -> None:
        self.write("""
            from mpi4py import MPI
            halyard.init(*[MPI.COMM_WORLD] * int(os.environ["COMMUNICATOR"]))
            halyard.abort(0) if halyard.rank() == 1 else time.sleep(600)""")
        for communicator, wrapper in (0, "exec {}"), (1, "{} | cat"):
            self.lines(self.start("-c", wrapper.format(f"{PYTHON} main.py"), program="sh", ranks=2, HALYARD_GRACE="2s", COMMUNICATOR=communicator))


class NeverMeeting(Test):
    def test_members_that_keep_missing_each_other_at_a_save_get_an_error(self) -> None:
        self.assert_fails(self.lagging_job(HALYARD_STARTUP_TIMEOUT="3s"), "TimedOut.*the 2 tries before it failed likewise")

    def test_but_not_while_one_may_be_merely_slow(self) -> None:
        job = self.lagging_job()
        job.launchers[0].wait_for("saves are tried ever more seldom", 3)

    def lagging_job(self, **variables: Any) -> Job:
        """Rank 1 comes to each step only once rank 0 has passed it."""
        self.write("""
            import contextlib, itertools
            os.mkdir("loaded-" + os.environ["HALYARD_RANK"])
            while not (os.path.exists("loaded-0") and os.path.exists("loaded-1")):
                time.sleep(0.01)
            halyard.init(resilient=True)
            never = halyard.signals()
            checkpoint = halyard.Checkpoint({"u": halyard.zeros(1)}, interval_steps=1)
            def work(first):
                for step in itertools.count(first):
                    while halyard.rank() == 1 and not os.path.exists(f"passed-{step}"):
                        with contextlib.suppress(halyard.TimedOut):
                            halyard.wait(never, "==", 1, timeout=0.1)
                    try:
                        checkpoint.step(step)
                    finally:
                        open(f"passed-{step}", "w").close()
            checkpoint.run(work)""")
        return self.start(**variables)


class RejoinedStart(Test):
    def test_a_failure_before_the_first_save_gives_back_the_initial_state(self) -> None:
        self.write(REJOINS)
        self.assertEqual(self.lines(self.start(options="--restarts 1"))[-1], "result 12")

    def test_one_after_the_object_was_destroyed_does_not_start_from_the_final_state(self) -> None:
        self.write("""
            halyard.init(resilient=True, will_rejoin=True)
            u = np.zeros(1, int)
            while True:
                try:
                    loop(checkpoint := halyard.Checkpoint({"u": u}, interval_steps=100), lambda step: np.add(u, 1, u))
                    say("result", u[0])
                    checkpoint.close()
                    halyard.world.barrier()
                    die_once()
                    halyard.world.barrier()
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()""")
        self.assert_fails(self.start(options="--restarts 1"), "destroyed or never saved, and the memory no longer holds")

    def test_an_earlier_jobs_initial_state_does_not_replace_this_ones(self) -> None:
        self.write("""
            halyard.init(resilient=True, will_rejoin=True)
            u = np.full(1, int(os.environ["INPUT"]))
            loop(halyard.Checkpoint({"u": u}, directory=os.environ["DIRECTORY"], interval_steps=100), lambda step: None)
            say("result", u[0])""")
        for directory, options in ("saved", ""), ("", "--checkpoint-dir disk"):
            for value in 1, 2:
                self.assertEqual(self.lines(self.start(options=options, DIRECTORY=directory, INPUT=value))[-1], f"result {value}")


class RejoinedLoops(Test):
    def two_loops(self, gain: str = "model", options: str = "interval_steps=5") -> Job:
        """The second changes the model, and loses a rank."""
        self.write(f"""
            halyard.init(resilient=True, will_rejoin=True)
            model = np.ones(1, int)
            def update(step):
                model[...] += data
                if step == 7:
                    die_once()
                halyard.world.barrier()
            while True:
                try:
                    data = np.zeros(1, int)
                    loop(first := halyard.Checkpoint(dict(data=data), name="forward", {options}), lambda step: np.add(data, {gain}, data))
                    loop(halyard.Checkpoint(dict(model=model), name="update", interval_steps=5), update)
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
            say("result", model[0], "in", halyard.incarnation())
            halyard.finalize()""")
        return self.start(options="--restarts 2")

    def test_a_process_that_has_gone_on_to_a_later_one_starts_from_the_top(self) -> None:
        self.assertEqual(self.lines(self.two_loops())[-1], "result 145 in 1")

    def test_also_if_the_repeated_steps_are_saved(self) -> None:
        job = self.two_loops(options="interval_steps=1 if halyard.incarnation() else 5")
        self.assertEqual(self.lines(job)[-1], "result 145 in 1")

    def test_a_finished_one_need_not_be_repeatable(self) -> None:
        self.assertRegex(self.lines(self.two_loops(gain="np.random.randint(9999)"))[-1], "in 1$")

    def test_a_finished_one_prints_the_same_again(self) -> None:
        lines = self.lines(self.two_loops(gain='say("model", model[0]) or 1'))
        self.assertEqual([line for line in lines if "model" in line], ["model 1"] * 14)

    def test_one_that_has_only_finished_a_loop_keeps_its_process(self) -> None:
        self.write("""
            halyard.init(resilient=True, will_rejoin=True)
            for joins in 1, 2:
                try:
                    loop(halyard.Checkpoint(dict(u=np.ones(1)), interval_steps=5), lambda step: None)
                    die_once()
                    halyard.world.barrier()
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
            say("joins", joins)""")
        self.assertEqual(self.lines(self.start(options="--restarts 1"))[-1], "joins 2")


class OwnRestarts(Test):
    def test_a_first_member_that_moves_to_another_build_goes_on_from_the_checkpoint(self) -> None:
        for name in "build-0.py", "build-1.py":
            self.write(COUNT.replace('hold("go")', 'halyard.incarnation() or hold("never")'), name)
        choice = '[ $HALYARD_RANK = 0 -a -e moved ] && exec $PYTHON build-1.py 1; exec $PYTHON build-0.py 1'
        for directory in "", "saved":
            (self.folder / "moved").unlink(missing_ok=True)
            job = self.start("-c", choice, program="sh", ranks=3, hosts=3, options="--restarts 1", DIRECTORY=directory, HOLD=5)
            job.await_matches("holding", 1)
            (self.folder / "moved").touch()
            job.launchers[0].process.kill()
            self.assertEqual([job.launchers[host].wait() for host in (1, 2)], [0, 0], job)
            self.assertEqual((job.launchers[1].out + job.launchers[2].out).splitlines(), ["from 5", "result 12"])

    def test_a_whole_group_that_moves_there_does_not_start_afresh_in_silence(self) -> None:
        text = COUNT.replace('hold("go")', 'halyard.incarnation() or (checkpoint.wait(), halyard.world.barrier(), hold("never"))')
        for name in "build-0.py", "build-1.py":
            self.write(text.replace("interval_steps=5", "interval_steps=5, group=halyard.Group([halyard.rank()])"), name)
        choice = '[ $HALYARD_RANK = 0 -a -e moved ] && exec $PYTHON build-1.py 1; exec $PYTHON build-0.py 1'
        job = self.start("-c", choice, program="sh", ranks=3, hosts=3, options="--restarts 1", DIRECTORY="", HOLD=5)
        job.await_matches("holding", 1)
        (self.folder / "moved").touch()
        job.launchers[0].process.kill()
        self.assertEqual([job.launchers[host].wait() for host in (1, 2)], [0, 0], job)
        self.assertRegex(job.launchers[1].err + job.launchers[2].err, "starts afresh, though step 5 of that name was saved by .*build-0")

    def test_a_state_that_a_scripts_next_program_has_saved_by_mistake_is_refused(self) -> None:
        for name in "forward.py", "adjoint.py":
            self.write(COUNT.replace('hold("go")', "die_once()"), name)
        choice = '[ $HALYARD_RANK = 1 ] && mkdir skipped && exec $PYTHON adjoint.py 1; exec $PYTHON forward.py 1'
        self.assert_fails(self.start("-c", choice, program="sh", options="--restarts 2", HOLD=5), "runs 'forward.py', but ran another")

    def test_so_is_one_that_it_has_saved_with_its_next_arguments_though_they_may_otherwise_change(self) -> None:
        self.write(COUNT.replace('hold("go")', "die_once()"))
        choice = '[ $HALYARD_RANK = 1 ] && mkdir skipped && exec $PYTHON main.py 100; exec $PYTHON main.py 1'
        self.assert_fails(self.start("-c", choice, program="sh", options="--restarts 1", HOLD=5), "but ran another command")
        job = self.start("-c", "exec $PYTHON main.py $$ 1", program="sh", options="--restarts 1", HOLD=5, DIRECTORY="")
        self.assertEqual(self.lines(job), ["from 0", "from 5", "result 12"])

    @unittest.skipIf(tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (6, 15), "the kernel keeps no status of a process that was reaped")
    def test_a_run_that_is_killed_before_its_import_does_not_leave_its_place_to_the_next(self) -> None:
        (self.folder / "main.py").write_text(textwrap.dedent("""
            import os, sys, time
            if os.environ["HALYARD_RANK"] == "1" and not os.path.exists("once"):
                os.mkdir("once"), time.sleep(2), os.kill(os.getpid(), 9)
            import halyard
            halyard.init()
            total = halyard.world.allreduce(int(sys.argv[1]))
            halyard.rank() or print("sum", total, flush=True)
            halyard.finalize()"""))
        job = self.start("-c", "$PYTHON main.py 1; $PYTHON main.py 10; true", program="sh", ranks=2, options="--restarts 1")
        self.assertEqual(self.lines(job), ["sum 2", "sum 20"])

    def test_with_a_description_members_may_trade_their_arguments(self) -> None:
        self.write(COUNT.replace('hold("go")', 'open("again", "w"), die_once()'))
        choice = "[ -e again ]; exec $PYTHON main.py device-$(($? ^ HALYARD_RANK)) 1"
        job = self.start("-c", choice, program="sh", options="--restarts 1", HOLD=5, DESCRIPTION="any device")
        self.assertEqual(self.lines(job), ["from 0", "from 5", "result 12"])

    def test_entries_that_are_added_in_another_order_get_their_own_bytes(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            state = {name: np.zeros(1, int) for name in ("abc", "bca")[halyard.incarnation()]}
            def advance(step):
                for name, array in state.items():
                    array += 1 + "abc".index(name)
                if step == 5:
                    die_once()
            loop(halyard.Checkpoint(state, directory="saved", interval_steps=5), advance)
            say(*(state[name][0] for name in "abc"))""")
        self.assertEqual(self.lines(self.start(options="--restarts 1")), ["from 0", "from 5", "12 24 36"])
        self.assertEqual(self.lines(self.start()), ["from 10", "12 24 36"])

    def test_a_loop_that_an_exception_has_left_hides_no_later_checkpoint(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            def shot(number):
                def advance(step):
                    if step == 5:
                        die_once() if number else {}["bad shot"]
                try:
                    loop(halyard.Checkpoint({"u": np.zeros(1)}, name="shot", interval_steps=5), advance)
                except KeyError:
                    pass
            loop(halyard.Checkpoint({"total": np.zeros(1)}, interval_steps=1), shot, 2)
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(options="--restarts 1"))[-1], "from 5")

    def test_a_second_object_that_was_refused_does_not_become_the_first(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            for shot in [shot for shot in "ab" if not os.path.exists(shot)]:
                loop(halyard.Checkpoint({"u": np.zeros(1)}, interval_steps=5), lambda step: None)
                os.makedirs(shot, exist_ok=True)
            halyard.finalize()""")
        self.assert_fails(self.start(options="--restarts 3", ranks=3, hosts=3), "a mistake with a checkpoint that a restart could hide")

    def test_one_byte_of_a_tracked_array_that_changes_unnamed_fails_the_save(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            u = np.zeros(1 << 22, np.uint8)
            checkpoint = halyard.Checkpoint({"u": u}, interval_steps=1)
            checkpoint.track("u")
            loop(checkpoint, lambda step: u.put(1234567, step >= 9))""")
        self.assert_fails(self.start(), "has changed near byte 1234567")


if __name__ == "__main__":
    unittest.main()
