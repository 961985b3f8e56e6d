"""Programs whose undeclared files are safe end with 0 and draw no warning, and the watch harms none."""
import os
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

from harness import enter_private_namespaces, test_program
from programs import IN_DOUBT, FilesTest
from scripts import PYTHON

# Each makes the file `name` from `step`, and then gives what it holds.
WRITERS = {
    "numpy": ("numpy.save(name + '.npy', np.full(9, step))", "numpy.load(name + '.npy')[0]"),
    "h5py": ("with h5py.File(name, 'w') as file: file['u'] = np.full(9, step)", "h5py.File(name)['u'][0]"),
    "netCDF4": ("with netCDF4.Dataset(name, 'w') as file: file.step = step", "netCDF4.Dataset(name).step"),
    "segyio": ("segyio.tools.from_array2D(name, np.full((2, 9), step, 'f4'))", "segyio.open(name, ignore_geometry=True).trace[0][0]"),
    "matplotlib.image": ("matplotlib.image.imsave(name + '.png', np.full((2, 2, 3), step, 'u1'))",
                         "round(255 * matplotlib.image.imread(name + '.png')[0, 0, 0])"),
    "os": ("file = os.open(name, os.O_RDWR | os.O_CREAT); os.pwrite(file, b'%02d' % step, 2), os.write(file, b'00'), os.close(file)",
           "open(name).read()"),
}


class Safe(FilesTest):
    def assert_quiet(self, deaths: str, expected: list[str], **others: object) -> None:
        status, lines, errors = self.outcome(self.job(deaths, **others))
        self.assertEqual((status, "the file" in errors, lines[-1:]), (0, False, expected), errors)


class WholeFiles(Safe):
    def test_of_each_library_that_a_later_loop_reads(self) -> None:
        for module, (write, read) in WRITERS.items():
            with self.subTest(module):
                if subprocess.run([PYTHON, "-c", f"import {module}"], stderr=subprocess.DEVNULL).returncode:
                    self.skipTest(f"this needs {module}")
                self.program(f"""
                    import {module}
                    def forward(step):
                        for name in f"{module}-{{halyard.rank()}}-{{step}}", f"{module}-{{halyard.rank()}}-latest":
                            {write}
                        reach(step)
                    def backward(step):
                        name = f"{module}-{{1 - halyard.rank()}}-{{11 - step}}"
                        assert int({read}) == 11 - step
                        reach(f"back-{{step}}")
                    loop(saving("forward"), forward), loop(saving("backward"), backward)""")
                self.assert_quiet("3 8 back-7", ["from 5"])


class Shared(Safe):
    """Rank 0 makes each snapshot, and the others then add to it."""

    def in_turn(self, name: str, first: str, others: str, after: str = "pass") -> None:
        self.program(f"""
            def advance(step):
                name, part = {name}, b"%02d" % step
                for turn in range(halyard.size()):
                    if turn == halyard.rank():
                        with open(name, *({others} if turn else {first})) as file:
                            file.seek(2 * turn), file.write(part)
                    halyard.world.barrier()
                assert open(name, "rb").read() == part * halyard.size()
                reach(step)
            loop(saving(), advance)
            {after}""")

    def try_each_way(self, **others: object) -> None:
        keeping = "('r+b', -1, None, None, None, True, lambda name, flags: os.open(name, flags | os.O_CREAT))"
        for parts in ("f'u-{step}'", "['wb']", "['ab']"), ("'latest'", "['wb']", "['r+b']"), ("f'v-{step}'", keeping, keeping):
            with self.subTest(parts):
                self.in_turn(*parts)
                status, _, errors = self.outcome(self.job("3 8 11", ranks=3, **others))
                self.assertEqual((status, "at rank" in errors), (0, False), errors)

    def test_on_one_host(self) -> None:
        self.try_each_way()

    def test_on_several(self) -> None:
        self.try_each_way(hosts=3)

    def test_a_total_that_one_rank_reads_and_another_writes_is_named(self) -> None:
        self.program("""
            def advance(step):
                total = halyard.world.allreduce(0 if WRITES or not step else int(open("report").read()))
                WRITES and print(total + 1, file=open("report", "w"))
                reach(step)
            loop(saving(), advance)""")
        self.assert_in_doubt(self.job("8 11"), "at rank 1, the file 'report' may count the repeated steps twice")


class CoarseDates(Shared):
    def setUp(self) -> None:
        super().setUp()
        disk = self.folder / "disk"
        if subprocess.run("truncate -s 16M image && mkfs.ext4 -q -I 128 image && mkdir disk && mount -o loop image disk", shell=True,
                          cwd=self.folder, capture_output=True).returncode:
            self.skipTest("this needs loop devices and ext4")
        self.addCleanup(subprocess.run, ["umount", "-l", disk])
        self.folder = disk


class SameNames(Safe):
    """Each shot's backward loop reads the snapshots that its forward loop has written."""

    def test_they_are_safe_if_each_shot_is_saved(self) -> None:
        self.program("""
            def one_shot(shot):
                def forward(step):
                    WRITES and print(shot, step, file=open(f"u-{step}", "w"))
                    reach(f"{shot}-{step}")
                def backward(step):
                    open(f"u-{11 - step}").read(), reach(f"{shot}-back-{step}")
                first, second = saving("forward"), saving("backward")
                loop(first, forward), loop(second, backward), first.close(), second.close()
            loop(saving("shots", 1), one_shot, 3)""")
        status, _, errors = self.outcome(self.job("0-8 1-back-7 2-7"))
        self.assertEqual((status, "at rank" in errors), (0, False), errors)

    def test_one_that_a_step_has_overwritten_since_it_was_needed_is_named(self) -> None:
        self.program("""
            def advance(step):
                open(f"u-{step % 6}").read() if step > 5 else None
                halyard.world.barrier(), WRITES and print(step, file=open(f"u-{step % 6}", "w")), reach(step)
            loop(saving(), advance)""")
        self.assert_in_doubt(self.job("8"), "the file 'u-0' may count the repeated steps twice, or have given them later steps' data")


class Scratch(Safe):
    def test_under_a_name_that_no_other_start_uses(self) -> None:
        for opening in ("tempfile.NamedTemporaryFile()", "os.fdopen(tempfile.mkstemp(dir='.')[0], 'wb')", "open(f'scratch-{os.getpid()}', 'ab')",
                        "open((folder := tempfile.TemporaryDirectory(dir='.')).name + '/data', 'wb')"):
            with self.subTest(opening):
                self.program(f"""
                    import tempfile
                    scratch = {opening}
                    loop(saving(), lambda step: (scratch.write(b"x"), reach(step, scratch)))""")
                self.assert_quiet("8 11", ["from 10"])

    def test_that_each_step_makes_and_removes(self) -> None:
        self.program("""
            def advance(step):
                if WRITES:
                    print(step, file=open("scratch", "w")), print(step, file=open("scratch", "a"))
                reach(step)
                WRITES and (open("scratch").read(), os.remove("scratch"))
            loop(saving(), advance)""")
        self.assert_quiet("3 8", ["from 5"])

    def test_an_input_that_the_job_replaces_after_its_steps(self) -> None:
        self.program("""
            model = open("model").read()
            loop(saving(), reach)
            WRITES and print(model, "improved", file=open("model", "w")), reach("end")""")
        (self.folder / "model").write_text("first")
        self.assert_quiet("8", ["from 5"])
        self.assertEqual(self.text("model"), "first improved\n")
        self.assert_in_doubt(self.job("end"), "the file 'model' may count")

    def test_more_snapshots_than_a_save_notes(self) -> None:
        self.program("""
            def advance(step):
                for each in range(1000 * WRITES):
                    open(f"u-{step}-{each}", "w").close()
                reach(step)
            loop(saving(), advance)
            assert all(open(f"u-{step}-999").read() == "" for step in range(12))""")
        self.assert_quiet("11", ["from 10"])


class Lost(FilesTest):
    def test_what_the_work_clears_or_lays_out_again_is_named(self) -> None:
        for before, each_step in [("shutil.rmtree('out', ignore_errors=True), os.mkdir('out')", "print(file=open(f'out/{step}', 'w'))"),
                                  ("open('report', 'a').close(), os.truncate('report', 0), os.truncate('report', 12)",
                                   "file = open('report', 'r+'); file.seek(step), file.write('x'), file.close()"),
                                  ("pass", "open('report', 'a').close(), open('report', 'r+').write('count'), print(step, file=open('report', 'a'))"),
                                  ("print('begun', file=open('report', 'a'))", "pass")]:
            with self.subTest(before):
                self.program(f"""
                    import shutil
                    def work(first):
                        if WRITES: {before}
                        for step in range(first, 12):
                            checkpoint.step(step), checkpoint.wait()
                            if WRITES: {each_step}
                            reach(step)
                    checkpoint = saving()
                    checkpoint.run(work)""")
                self.assert_in_doubt(self.job("8"), "at rank 0, the file '(out/0|report)'")

    def test_an_inner_restore_forgets_no_doubled_line(self) -> None:
        self.program("""
            def one_shot(shot):
                WRITES and print(shot, file=open("report", "a"))
                loop(inner := saving("time"), lambda step: reach(f"{shot}-{step}")), inner.close()
            loop(saving("shots", 1), one_shot, 3)""")
        self.assert_in_doubt(self.job("2-8"), "the file 'report' has the output of the repeated steps twice")

    def test_many_inputs_hide_nothing(self) -> None:
        self.program("""
            for each in range(20_000 * WRITES):
                open(f"input-{each}", "a+").close()
            file = halyard.add_file(open("report", "w")) if WRITES else None
            loop(saving(), lambda step: (WRITES and file.write("x"), reach(step)))""")
        status, _, errors = self.outcome(self.job("8"))
        self.assertEqual((status != 0, "the file 'report'" in errors), (True, True), errors)

    def test_a_file_in_shared_memory_is_named(self) -> None:
        name = Path(f"/dev/shm/{self.folder.name}")
        self.addCleanup(name.unlink, missing_ok=True)
        self.program(f"loop(saving(), lambda step: (WRITES and print(step, file=open('{name}', 'a')), reach(step)))")
        self.assert_in_doubt(self.job("8"), f"the file '{name}' has the output")

    def test_so_is_one_that_a_child_has_opened_for_it_or_writes_in_a_namespace(self) -> None:
        actions = "file_actions=[(os.POSIX_SPAWN_OPEN, 1, 'report', os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)]"
        contained = "unshare --fork --pid --mount-proc"
        for each_step in f"os.waitpid(os.posix_spawnp('echo', ['echo'], os.environ, {actions}), 0)", f"os.system('{contained} sh -c \"echo >>report\"')":
            with self.subTest(each_step):
                if contained in each_step and subprocess.run([*contained.split(), "true"], stderr=subprocess.DEVNULL).returncode:
                    self.skipTest("this needs namespaces")
                self.program(f"loop(saving(), lambda step: (WRITES and {each_step}, reach(step)))")
                self.assert_in_doubt(self.job("8"), "the file 'report' has the output")


class Harmless(FilesTest):
    def test_a_string_that_the_program_has_given_to_putenv_stays_its_own(self) -> None:
        self.write("""
            import ctypes
            shot = ctypes.create_string_buffer(b"SHOT=0")
            ctypes.CDLL(None).putenv(shot)
            halyard.init(resilient=True)
            shot.value = b"SHOT=1"
            os.system("echo $SHOT")
            halyard.finalize()""")
        self.assertEqual(self.lines(self.job(ranks=1)), ["1"])

    def test_the_childrens_library_asks_for_no_version_of_the_c_library(self) -> None:
        self.program("os.system('echo $LD_PRELOAD')")
        self.assertNotIn(b"\0GLIBC_", Path(self.lines(self.job(ranks=1))[0].split(":")[-1]).read_bytes())

    def test_a_child_that_opens_one_file_again_and_again_fills_no_memory(self) -> None:
        self.program("""
            os.system("for each in $(seq 100000); do : >>gauge; done")
            text = open("/proc/self/smaps").read()
            segment = text[text.rindex("\\n", 0, text.index("/SYSV")):].split()
            say(open("/proc/sysvipc/shm").read().split(f" {segment[4]} ")[1].split()[12])""")
        self.assertLess(int(self.lines(self.job(ranks=1))[0]), 1 << 20)


class Imports(FilesTest):
    def run_appender(self, name: str, *wrapper: str) -> None:
        status, _, errors = self.outcome(self.start(*wrapper, test_program(name), program="env", options="--restarts 1"))
        self.assertEqual(status, IN_DOUBT, errors)
        for file in "called", "tabled":
            self.assertIn(f"the file '{file}' has the output of the repeated steps twice", errors)

    def test_those_of_a_program_at_a_fixed_address_that_takes_the_address_of_fopen(self) -> None:
        self.run_appender("files_appender_fixed")

    def test_one_that_a_profiler_has_taken_still_leads_to_it(self) -> None:
        self.run_appender("files_appender", "LD_PRELOAD=" + os.environ["PROFILER"])
        self.assertTrue((self.folder / "profiled").exists())

    def test_fortran_frees_into_the_heap_that_glibc_checks(self) -> None:
        check = "libc_malloc_debug.so.0"
        if subprocess.run(["env", f"LD_PRELOAD={check}", "true"], capture_output=True).stderr or not shutil.which("gfortran"):
            self.skipTest(f"this needs {check} and gfortran")
        self.lines(self.start(f"LD_PRELOAD={check}", "MALLOC_CHECK_=3", test_program("files_units"), "anew", program="env"))


class Compiled(FilesTest):
    def test_snapshots_of_mpi_io(self) -> None:
        for mpi in "mpich", "ompi":
            with self.subTest(mpi):
                status, _, errors = self.outcome(self.start(mpi, program=test_program(f"files_mpi_snapshots_{mpi}"), ranks=3, options="--restarts 2"))
                self.assertEqual((status, "at rank" in errors, errors.count("SIGKILL")), (0, False, 2), errors)


if __name__ == "__main__":
    if any(word.startswith("CoarseDates") for word in sys.argv):
        enter_private_namespaces()
    unittest.main()
