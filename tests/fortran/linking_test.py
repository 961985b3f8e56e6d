"""A program passes every argument of a module procedure, even an absent one. One more would be read from its stack."""
import re
import unittest
from pathlib import Path

HERE = Path(__file__).resolve().parent
BINDINGS = HERE.parents[1] / "bindings"


def procedures(source: str) -> set[str]:
    """Those that the modules define, and so indent once."""
    found = re.findall(r"(?m)^  (?:[a-z][\w(), ]*? )?(?:subroutine|function) (\w+) ?\((.*?)\)", re.sub(r"&\n *", "", source))
    return {f"{name}({arguments.replace(' ', '')})" for name, arguments in found}


class Linking(unittest.TestCase):
    def test_programs_of_the_same_soname_find_their_procedures_unchanged(self) -> None:
        """If this fails, give the new argument to a second procedure of a generic interface, or raise fortran_abi."""
        abi, = re.findall(r"set\(fortran_abi (\d+)\)", (BINDINGS / "CMakeLists.txt").read_text())
        released = set((HERE / f"procedures-{abi}.txt").read_text().split())
        self.assertTrue(released)
        present = procedures("".join(file.read_text() for file in (BINDINGS / "fortran").iterdir() if file.suffix in (".f90", ".F90", ".inc")))
        self.assertEqual(released - present, set())


if __name__ == "__main__":
    unittest.main()
