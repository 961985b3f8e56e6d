"""The watch on files reaches code that the program loads, forks or starts, and leaves alone what it cannot reach."""
import os
import shutil
import struct
import subprocess
import unittest
from pathlib import Path

from programs import HEAD, FilesTest
from scripts import PYTHON

TWICE = "the file '{}' (has the output of the repeated steps|may have output from before the restart) twice"


class OtherCode(FilesTest):
    def test_a_library_that_a_step_loads(self) -> None:
        self.program("""
            import ctypes, _ctypes
            def advance(step):
                if WRITES:
                    library = ctypes.CDLL(os.environ["PLUGIN"])
                    library.append(b"calls"), _ctypes.dlclose(library._handle)
                reach(step)
            loop(saving(), advance)""")
        status, _, errors = self.outcome(self.job("8"))
        self.assertEqual(status, 65, errors)
        for name in "loads", "calls":
            self.assertRegex(errors, TWICE.format(name))

    def test_a_worker_that_was_forked_before_the_start(self) -> None:
        self.write("""
def put(step):
    with open("report", "a") as file:
        print(step, file=file)
pool = __import__("multiprocessing").get_context("fork").Pool(1)
""" + HEAD + """
loop(saving(), lambda step: (WRITES and pool.apply(put, (step,)), reach(step)))
halyard.finalize()""")
        self.assert_in_doubt(self.job("8"), TWICE.format("report"))

    def test_a_child_of_a_library_that_is_under_a_path_with_a_space(self) -> None:
        package = Path(subprocess.check_output([PYTHON, "-c", "import halyard; print(halyard.__path__[0])"], text=True).strip())
        library = package / (package / "library.path").read_text().strip()
        shutil.copytree(package, self.folder / "halyard")
        (self.folder / "my tools").mkdir()
        for each in library, library.with_name("libhalyard-watch.so"):
            shutil.copy(each, self.folder / "my tools")
        (self.folder / "halyard/library.path").write_text(f"../my tools/{library.name}\n")
        self.program("""
            assert "my tools" in open("/proc/self/maps").read()
            loop(saving(), lambda step: (WRITES and os.system(f"echo {step} >>report"), reach(step)))""")
        self.assert_in_doubt(self.job("8"), TWICE.format("report"))

    def test_a_child_of_32_bits_hears_nothing_of_it(self) -> None:
        loader = b"/lib/ld-linux.so.2\0"
        if not os.path.exists(loader[:-1]):
            self.skipTest("this needs the loader of x86 programs with 32 bits")
        base, code = 0x8048000, b"\xb8\x01\0\0\0\x31\xdb\xcd\x80"  # exit(0)
        dynamic = struct.pack("<6I", 5, base + 140, 6, base + 140, 0, 0)  # empty tables of names and symbols
        parts = [(3, 172, len(loader)), (1, 0, 172 + len(loader) + len(code)), (2, 148, len(dynamic))]
        head = struct.pack("<16s2H5I6H", b"\x7fELF\1\1\1", 2, 3, 1, base + 172 + len(loader), 52, 0, 0, 52, 32, 3, 0, 0, 0)
        table = b"".join(struct.pack("<8I", kind, at, base + at, 0, size, size, 7, 4096 if kind == 1 else 1) for kind, at, size in parts)
        (self.folder / "narrow").write_bytes(head + table + dynamic + loader + code)
        (self.folder / "narrow").chmod(0o755)
        try:
            subprocess.run(self.folder / "narrow", check=True)
        except OSError:
            self.skipTest("this kernel runs no program of 32 bits")
        self.program("""
            import subprocess
            os.environ["PATH"] += ":" + os.getcwd()
            def advance(step):
                for command in "./narrow", "env narrow", "bash -c narrow":
                    assert os.system(command) == 0
                subprocess.run("narrow", check=True), subprocess.run("./narrow", env={}, check=True)
                assert os.waitpid(os.posix_spawnp("narrow", ["narrow"], os.environ | {"LD_PRELOAD": preloaded}), 0)[1] == 0
            preloaded = subprocess.check_output("echo -n $LD_PRELOAD", shell=True, text=True)
            assert "libhalyard-watch" in preloaded
            loop(saving(), advance, steps=1)""")
        status, _, errors = self.outcome(self.job())
        self.assertEqual((status, "ld.so" in errors), (0, False), errors)


if __name__ == "__main__":
    unittest.main()
