"""scripts/run-tests and .ci/run, on made-up projects. Above all, neither may turn a failure into a pass."""
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class InAFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)

    def write(self, name, text):
        path = self.folder / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        path.chmod(0o755)

    def run_here(self, *command, **environment):
        return subprocess.run(command, cwd=self.folder, env=os.environ | environment, errors="replace",
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


class RunTests(InAFolder):
    def run_tests(self, tests, *arguments, uses="", timed=""):
        self.write("CMakeLists.txt", f"cmake_minimum_required(VERSION 3.22)\nproject(p NONE)\nenable_testing()\n{tests}")
        self.write("uses", uses)
        self.write("timed", timed)
        self.run_here("cmake", "-B", "plain").check_returncode()
        self.run_here("cmake", "-B", "tsan", "-DHALYARD_SANITIZE=thread").check_returncode()
        return self.run_here(ROOT / "scripts/run-tests", "plain", *arguments, "--uses", "uses", "--timed", "timed")

    def outcomes(self, run):
        return dict(re.findall(r"Test +#\d+: (\S+) \.+[ *]+(\w+)", run.stdout))

    def test_every_test_has_the_outcome_that_ctest_gives_it(self):
        run = self.run_tests(r"""
            add_test(NAME fails COMMAND false)
            add_test(NAME killed COMMAND sh -c "kill -9 $$")
            add_test(NAME wrong COMMAND echo "[WRONG]")
            set_tests_properties(wrong PROPERTIES FAIL_REGULAR_EXPRESSION "other;\\[WRONG\\]")
            add_test(NAME silent COMMAND true)
            set_tests_properties(silent PROPERTIES PASS_REGULAR_EXPRESSION done)
            add_test(NAME inverted COMMAND true)
            set_tests_properties(inverted PROPERTIES WILL_FAIL ON)
            add_test(NAME hangs COMMAND sleep 100)
            set_tests_properties(hangs PROPERTIES TIMEOUT 1)
            add_test(NAME skips COMMAND sh -c "exit 77")
            set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 77)
            add_test(NAME exact COMMAND sh -c [[test "$0|$1|$A|$B|$PWD" = 'a;b|$x "y"|1 2|3|/usr']] "a;b" [[$x "y"]])
            set_tests_properties(exact PROPERTIES ENVIRONMENT "A=1 2" ENVIRONMENT_MODIFICATION B=set:3 WORKING_DIRECTORY /usr)""")
        self.assertNotEqual(run.returncode, 0)
        self.assertEqual([name for name, outcome in self.outcomes(run).items() if outcome == "Passed"], ["exact"], run.stdout)
        self.assertEqual(self.outcomes(run), self.outcomes(self.run_here("ctest", "--test-dir", "plain")))

    def test_it_ends_with_the_telling_lines_of_each_failure(self):
        self.write("noisy", r"seq 100000; printf 'WARNING: ThreadSanitizer: \033 \377 <race>\n'; seq 500; echo the end; false")
        run = self.run_tests("add_test(noisy sh ../noisy)\nadd_test(fine echo AssertionError)")
        self.assertRegex("\n".join(run.stdout.splitlines()[-25:]), r"(?s)^==== noisy failed.*Sanitizer.*<race>.*the end$")

    def test_a_sanitized_build_leaves_out_the_unsanitized_tests(self):
        run = self.run_tests("add_test(a true)\nadd_test(b true)\nset_tests_properties(b PROPERTIES LABELS unsanitized)", "tsan")
        self.assertEqual((run.returncode, set(self.outcomes(run))), (0, {"a", "b", "tsan/a"}), run.stdout)

    def test_a_slow_script_runs_only_if_all_is_asked_for(self):
        tests = "add_test(a true)\nadd_test(b true)\nset_tests_properties(b PROPERTIES LABELS only_in_all)"
        self.assertEqual(set(self.outcomes(self.run_tests(tests))), {"a"})
        self.assertEqual(set(self.outcomes(self.run_tests(tests, "--all"))), {"a", "b"})

    def test_a_short_run_keeps_every_plain_test_and_the_sanitized_ones_that_are_short_or_new(self):
        plain = {"short", "slow", "busy", "timed", "new"}
        tests = "".join(f"add_test({name} true)\n" for name in plain | {"race"}) + 'set_tests_properties(race PROPERTIES LABELS "a;sometimes")'
        uses = "".join(f"short\t{kind}\t5\t5\nslow\t{kind}\t90\t1\nbusy\t{kind}\t9\t90\ntimed\t{kind}\t1\t1\n" for kind in ("none", "thread"))
        run = self.run_tests(tests, "tsan", "--short", uses=uses, timed="timed")
        self.assertEqual(set(self.outcomes(run)), plain | {"tsan/short", "tsan/new"}, run.stdout)
        self.assertEqual(len(self.outcomes(self.run_tests(tests, "tsan", uses=uses, timed="timed"))), 12)

    def test_the_longest_starts_first_and_all_fit_on_one_core(self):
        run = self.run_tests("add_test(short true)\nadd_test(new true)\nadd_test(long true)", "--cores", "1", timed="long\ngone",
                             uses="short\tnone\t1\t50\nlong\tnone\t500\t500\ngone\tnone\t1\t1")
        self.assertEqual((run.returncode, list(self.outcomes(run))), (0, ["long", "new", "short"]), run.stdout)

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 8, "so small a machine keeps no cores for timed tests")
    def test_timed_tests_share_no_core(self):
        names = "timed1", "timed2", "other"
        self.write("cores.py", "import os, sys; print(*os.sched_getaffinity(0), file=open(sys.argv[1], 'w'))")
        self.run_tests("\n".join(f"add_test({name} python3 ../cores.py {name})" for name in names), timed="timed.")
        first, second, other = ((self.folder / "plain" / name).read_text().split() for name in names)
        self.assertEqual((len(first), len(second)), (2, 2))
        self.assertCountEqual(map(int, first + second + other), os.sched_getaffinity(0))


class Stages(InAFolder):
    def run_ci(self, failing, *arguments):
        """Its `make` fails when its arguments match `failing`."""
        self.write(".ci/run", (ROOT / ".ci/run").read_text())
        self.write("scripts/install-packages", "#!/bin/sh")
        self.write("scripts/toolchain", '#!/bin/sh\nmake toolchain "$@"')
        self.write("bin/micromamba", "#!/bin/sh")
        (self.folder / "docs").mkdir(exist_ok=True)
        self.write("docs/site/build", "#!/bin/sh\nmake docs")
        self.write("bin/make", f'#!/bin/sh\necho "make $*"\necho "flags: $CTEST_FLAGS"\n! echo "$*" | grep -qE "{failing}"')
        return self.run_here("bash", ".ci/run", *arguments, CTEST_FLAGS="-Q", PATH=f"{self.folder}/bin:{os.environ['PATH']}")

    def test_it_tests_all_three_builds(self):
        run = self.run_ci("nothing")
        self.assertEqual(run.returncode, 0, run.stdout)
        self.assertIn("make test BUILD=build OTHER_BUILDS=build-asan build-tsan\n", run.stdout)

    def test_it_is_short_unless_all_is_asked_for(self):
        self.assertIn("flags: --short -Q\n", self.run_ci("nothing").stdout)
        self.assertIn("flags: --all -Q\n", self.run_ci("nothing", "--all").stdout)
        self.assertEqual(self.run_ci("nothing", "--al").returncode, 2)

    def test_a_failed_test_fails_it(self):
        self.assertEqual(self.run_ci("^test ").returncode, 1)

    def test_either_toolchain_fails_it(self):
        for toolchain in "oldest", "newest":
            run = self.run_ci(f"^toolchain {toolchain} check")
            self.assertEqual(run.returncode, 1)
            self.assertIn(f": toolchain-{toolchain}.", run.stdout.splitlines()[-1])

    def test_it_names_every_failed_stage_and_tests_what_was_built(self):
        run = self.run_ci("^tidy|^docs|address")
        self.assertEqual(run.returncode, 1)
        self.assertIn("build-asan docs tidy.", run.stdout.splitlines()[-1])
        self.assertIn("make tidy", run.stdout.split("make test BUILD=build OTHER_BUILDS=build-tsan\n")[1])


if __name__ == "__main__":
    unittest.main()
