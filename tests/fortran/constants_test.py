"""The Fortran module repeats the C headers' constants by hand, so this holds the two together."""
import re
import subprocess
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FORTRAN_ONLY = {"HALYARD_BAD_ARRAY"}


def fortran_constants():
    source = "".join(module.read_text() for module in ROOT.glob("bindings/fortran/halyard*.[fF]90"))
    declarations = re.findall(r"integer, parameter, public :: (.*)", re.sub(r"&\n", "", source))
    return {name: int(value) for line in declarations for name, value in re.findall(r"(HALYARD_\w+) = (-?\d+)", line)}


def c_enumerations():
    source = re.sub(r"/\*.*?\*/", "", "".join(h.read_text() for h in ROOT.glob("include/halyard/*.h")), flags=re.S)
    return [set(re.findall(r"HALYARD_\w+", body)) for body in re.findall(r"typedef enum \w+ \{(.*?)\}", source, re.S)]


class Constants(unittest.TestCase):
    def test_each_has_its_value_in_c(self):
        constants = {name: value for name, value in fortran_constants().items() if name not in FORTRAN_ONLY}
        self.assertGreater(len(constants), 40)
        checks = "".join(f'_Static_assert({name} == {value}, "{name}");\n' for name, value in constants.items())
        compiler = subprocess.run(["cc", "-fsyntax-only", "-I", ROOT / "include", "-x", "c", "-"], text=True,
                                  input="#include <halyard.h>\n" + checks, capture_output=True)
        self.assertEqual(compiler.returncode, 0, compiler.stderr)

    def test_an_enumeration_is_there_whole_or_not_at_all(self):
        present = set(fortran_constants())
        self.assertEqual([names - present for names in c_enumerations() if names & present and names - present], [])


if __name__ == "__main__":
    unittest.main()
