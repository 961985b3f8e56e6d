"""The command's help, spellings and completion, and oshrun's options."""
import os
import subprocess
import tempfile
import unittest

from harness import HANG_SECONDS, program


def run(name, *arguments, **environment):
    return subprocess.run([program(name), *map(str, arguments)], capture_output=True, text=True, timeout=HANG_SECONDS,
                          stdin=subprocess.DEVNULL, env=os.environ | environment)


class Help(unittest.TestCase):
    def test_help_on_a_command_is_that_commands_own(self):
        for topic in [], ["run"], ["bench", "halo"]:
            self.assertEqual(run("halyard", "help", *topic).stdout, run("halyard", *topic, "--help").stdout)

    def test_a_misspelt_topic_gets_a_suggestion(self):
        done = run("halyard", "help", "benhc")
        self.assertEqual((done.returncode, done.stderr), (1, "halyard: there is no command 'benhc'; did you mean bench?\n"))


class Spellings(unittest.TestCase):
    def test_np_is_the_number_of_ranks_only_before_the_program(self):
        for separator in [], ["--"]:
            done = run("halyard", "run", "--restarts", 0, "-np", 2, *separator, "echo", "x", "-np", 5)
            self.assertEqual(done.stdout, "x -np 5\n" * 2, done.stderr)

    def test_a_leading_zero_does_not_make_a_number_octal(self):
        for options in ["-n", "010"], ["-n", 2, "--tasks", "010", "--ranks-per-task", 1]:
            self.assertEqual(run("halyard", "run", *options, "echo", "ran").stdout.count("ran"), 10, options)

    def test_an_empty_word_is_refused_unless_it_is_the_programs(self):
        for words in (["drain", ""], ["checkpoint", "remove", "none", "--step", "", "--yes"], ["run", "-n", 1, "--resume-step", "", "true"],
                      ["run", "-n", 1, "--checkpoint-dir", "", "true"]):
            self.assertIn("its value is empty", run("halyard", *words).stderr, words)
        for separator in [], ["--"]:
            self.assertEqual(run("halyard", "run", "-n", 1, *separator, "printf", "[%s]\\n", "").stdout, "[]\n")

    def test_a_list_that_cannot_be_written_fails(self):
        with tempfile.TemporaryDirectory() as folder:
            self.assertEqual(run("halyard", "run", "-n", 1, "--tasks", 1, "--ranks-per-task", 1, "--checkpoint-dir", folder, "true").returncode, 0)
            with open("/dev/full", "w") as full:
                done = subprocess.run([program("halyard"), "checkpoint", "done", folder], stdout=full, stderr=subprocess.PIPE, text=True)
            self.assertEqual((done.returncode, "cannot write" in done.stderr), (1, True), done.stderr)

    def test_a_benchmark_takes_np_and_sizes_with_a_b(self):
        self.assertIn('"bytes":2048', run("halyard", "bench", "halo", "-np", 2, "--bytes", "2KB", "--steps", 2, "--json").stdout)


class Completion(unittest.TestCase):
    def complete(self, line):
        """Runs the registered command as bash does, with three more arguments."""
        script = 'eval "$(halyard completion bash)"; eval "set -- $(complete -p halyard)"; eval "${@: -2:1} halyard a b"'
        environment = os.environ | {"PATH": f"{os.environ['BINARIES']}:{os.environ['PATH']}"}
        script = f"export COMP_LINE='{line}' COMP_POINT={len(line)}; {script}"
        return subprocess.check_output(["bash", "-c", script], text=True, env=environment).split()

    def test_completes_commands_options_and_their_values(self):
        self.assertEqual(self.complete("halyard be"), ["bench"])
        self.assertEqual(self.complete("halyard help bench h"), ["halo"])
        self.assertEqual(self.complete("halyard run -n 4 --rest"), ["--restarts"])
        self.assertEqual(self.complete("halyard top --sort r"), ["rank", "resends"])

    def test_leaves_the_program_and_its_arguments_to_the_shell(self):
        for line in "halyard run -n 4 ", "halyard run -n 4 ./wave --r", "halyard run -n ":
            self.assertEqual(self.complete(line), [], line)

    def test_hides_the_options_that_only_ranks_are_given(self):
        self.assertEqual(self.complete("halyard check --work"), [])


class Oshrun(unittest.TestCase):
    def test_takes_the_common_options_of_open_mpi(self):
        done = run("oshrun", "-np", 2, "-x", "A=1", "-x", "PATH", "-wdir", "/usr", "--bind-to", "none", "-host", "localhost:2",
                   "--oversubscribe", "--timeout", 100, "sh", "-c", "echo $A $PWD")
        self.assertEqual((done.stdout, done.stderr), ("1 /usr\n" * 2, ""))

    def test_takes_the_launchers_options_with_their_values(self):
        done = run("oshrun", "-np", 2, "--restarts", 1, "--max-guests", 0, "--bind", "--drained-status=3", "echo", "ran")
        self.assertEqual((done.returncode, done.stdout), (0, "ran\n" * 2), done.stderr)

    def test_shares_no_variable_with_the_program(self):
        done = run("oshrun", "-np", 2, "-x", "ranks=3", "sh", "-c", "echo $ranks $options $option", options="fast", option="one")
        self.assertEqual(done.stdout, "3 fast one\n" * 2)

    def test_says_what_it_ignores(self):
        done = run("oshrun", "--mca", "spml", "ucx", "--map-by", "node", "echo", "ran")
        self.assertEqual(done.stdout, "ran\n")
        self.assertRegex(done.stderr, "ignoring --mca spml ucx: .*\n.*ignoring --map-by node: ")

    def test_says_what_to_use_for_what_it_cannot_do(self):
        for option, advice in (["--hostfile", "hosts"], "--rendezvous"), (["-H", "elsewhere"], "--rendezvous"), (["-N", 2], "-np"), \
                (["true", ":", "-np", 2], "HALYARD_RANK"):
            done = run("oshrun", *option, "true")
            self.assertEqual(done.returncode, 2)
            self.assertIn(advice, done.stderr)


if __name__ == "__main__":
    unittest.main()
