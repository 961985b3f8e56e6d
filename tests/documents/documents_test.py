"""Holds the documents to the code.

A block fenced as c, cpp, fortran or python is one of two things:
- A whole program. The next block is a `console` one, whose `$` lines build and run it. The program is saved under the
  name that they use, they are run against a fresh installation, and they must print the block's other lines.
- An excerpt, after a line `<!-- from PATH -->`. It must be in that file, which the build compiles. Spacing may differ.
"""
import difflib
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import LoopbackJob, program

ROOT = Path(__file__).resolve().parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("bench/*.md"), *ROOT.glob("tests/**/README.md")])
CODE = re.compile(r"^(?:<!-- from (?P<origin>\S+) -->\n+)?```(?:c|cpp|fortran|python)\n(?P<code>.*?)^```\n"
                  r"(?:\n```console\n(?P<console>.*?)^```)?", re.M | re.S)


def blocks():
    for page in PAGES:
        text = page.read_text()
        for block in CODE.finditer(text):
            yield f"{page.relative_to(ROOT)}:{text.count(chr(10), 0, block.start()) + 1}", block


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", page.read_text())
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


class Programs(unittest.TestCase):
    def test_each_prints_what_its_page_says(self):
        home = Path(self.enterContext(tempfile.TemporaryDirectory()))
        prefix = home / ".local"
        subprocess.run(["cmake", "--install", Path(os.environ["BINARIES"]).parent, "--prefix", prefix], check=True,
                       stdout=subprocess.DEVNULL)
        environment = os.environ | {
            "PATH": f"{prefix}/bin:{os.environ['PATH']}", "PKG_CONFIG_PATH": str(next(prefix.rglob("pkgconfig"))),
            "TMPDIR": str(home), "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_btl": "self,vader",
            "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
        del environment["HALYARD_INPUTS"]  # a reader has not set it
        (prefix / "bin/python3").symlink_to(os.environ["PYTHON"])  # the one that has NumPy
        environment["PYTHONPATH"] = str(next(prefix.glob("lib/python*/*-packages")))
        programs = [(where, block) for where, block in blocks() if block["console"]]
        self.assertGreater(len(programs), 0)
        for where, block in programs:
            with self.subTest(where):
                lines = block["console"].splitlines()
                script = "\n".join(line[2:] for line in lines if line.startswith("$ ") and "make install" not in line)
                if "mpicc" in script and not shutil.which("mpicc"):
                    self.skipTest("there is no MPI")
                if "devito" in script and subprocess.run([prefix / "bin/python3", "-c", "from devito import Operator"],
                                                         env=environment, capture_output=True).returncode:
                    self.skipTest("there is no Devito")
                (home / re.search(r"\w+\.(c|cc|f90|py)\b", script)[0]).write_text(block["code"])
                run = subprocess.run(["bash", "-ec", script], cwd=home, env=environment, text=True, capture_output=True,
                                     stdin=subprocess.DEVNULL, timeout=LoopbackJob.LONGEST)
                expected = [line for line in lines if not line.startswith("$ ")]
                self.assertEqual((run.returncode, run.stdout.splitlines()), (0, expected), run.stderr)
                if re.search(r"halyard_checkpoint_loop|checkpoint\.run", block["code"]):
                    run = subprocess.run(["bash", "-ec", script.replace("halyard run", "halyard run --rehearse")], cwd=home,
                                         env=environment, text=True, capture_output=True, stdin=subprocess.DEVNULL,
                                         timeout=LoopbackJob.LONGEST)
                    self.assertIn("rehearsal passed", run.stderr)


class Pages(unittest.TestCase):
    def test_code_that_is_not_run_is_an_excerpt(self):
        for where, block in blocks():
            if not block["console"]:
                with self.subTest(where):
                    self.assertTrue(block["origin"], "this code is never compiled; see the top of this test")
                    whole = "".join((ROOT / block["origin"]).read_text().split())
                    self.assertTrue("".join(block["code"].split()) in whole, f"{block['origin']} no longer says this")

    def test_the_tutorial_moves_its_stencil_in_the_lines_that_it_claims_and_no_more_than_twenty(self):
        text = (ROOT / "docs/tutorial.md").read_text()
        before, after = [block["code"].splitlines() for block in CODE.finditer(text)][:2]
        marks = [line[0] for line in difflib.ndiff(before, after)]
        self.assertLessEqual(max(marks.count("+"), marks.count("-")), 20)
        self.assertIn(f"{marks.count('+')} lines are new, and {marks.count('-')} go", text)

    def test_every_option_in_a_command_line_exists(self):
        """Commands for many machines are not run, so this is what holds them to the code."""
        checked = 0
        for page in PAGES:
            for line in re.findall(r"(?m)^    .*?\b(halyard [a-z].*)", page.read_text()):
                for command in re.split(r" -- (?=halyard-seismic|halyard-rtm)", line):
                    words = command.split(" -- ")[0].split("   ")[0].split()
                    verbs = words[1:3] if words[1:2] in (["bench"], ["checkpoint"]) else words[1:2] if words[0] == "halyard" else []
                    run = subprocess.run([program(words[0]), *verbs, "--help"], capture_output=True, text=True)
                    for option in re.findall(r"(?<= )--[a-z-]+", " ".join(words)):
                        checked += 1
                        self.assertRegex(run.stdout, rf"{option}\b", f"{page.name}: {line}")
        self.assertGreater(checked, 0)

    def test_the_page_of_settings_names_every_setting(self):
        """If this fails, run: docs/site/settings build/bin/halyard >docs/settings.md"""
        made = subprocess.run([ROOT / "docs/site/settings", program("halyard")], check=True, capture_output=True, text=True)
        rows = re.compile(r"(?m)^\| `HALYARD_\w+` \|")
        self.assertEqual(rows.findall((ROOT / "docs/settings.md").read_text()), rows.findall(made.stdout))

    def test_every_link_leads_somewhere(self):
        for page in [*PAGES, *ROOT.glob("journal/**/*.md")]:
            for name, anchor in re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", CODE.sub("", page.read_text())):
                with self.subTest(page=page.name, name=name, anchor=anchor):
                    target = page.parent / name if name else page
                    self.assertTrue(target.exists())
                    if anchor:
                        self.assertIn(anchor, anchors(target))

    def test_the_index_or_the_readme_leads_to_every_page(self):
        links = (ROOT / "docs/index.md").read_text() + (ROOT / "README.md").read_text().replace("(docs/", "(")
        self.assertEqual([page.name for page in ROOT.glob("docs/*.md") if f"({page.name})" not in links], [])

    def test_the_journals_index_leads_to_every_entry(self):
        index = ROOT / "journal/README.md"
        entries = [entry.name for entry in ROOT.glob("journal/*.md") if entry != index]
        self.assertEqual([name for name in entries if f"({name})" not in index.read_text()], [])

    def test_each_promise_has_a_result(self):
        listed, tested = (dict(re.findall(r"(?m)^\| \*\*([\w ]+)\*\* (.*)", (ROOT / "docs" / page).read_text()))
                          for page in ("semantics.md", "promises.md"))
        contract = "Arrival Once Scope Fence Release Progress Answer Fencing Exact Saved Status Apart".split()
        self.assertEqual(list(listed), contract)
        self.assertEqual(list(tested)[:len(contract)], contract)
        for name, row in tested.items():
            self.assertRegex(row, r"\| (Held|\*\*Broken)[^|]*\|$", name)

    def test_the_index_of_bugs_leads_to_every_page(self):
        index = ROOT / "journal/bugs/README.md"
        pages = [page.name for page in index.parent.glob("*.md") if page != index]
        self.assertEqual([name for name in pages if f"({name})" not in index.read_text()], [])

    def test_the_api_page_names_every_call_and_no_other(self):
        headers = "".join(header.read_text() for header in ROOT.glob("include/halyard/*.h"))
        declared = set(re.findall(r"^HALYARD_API [^(]*?(halyard_\w+)\(", headers, re.M))
        self.assertEqual(set(re.findall(r"`(halyard_\w+)`", (ROOT / "docs/api.md").read_text())), declared)

    def test_the_fortran_page_lists_every_call_with_its_arguments(self):
        page = (ROOT / "docs/fortran.md").read_text()
        modules = [*ROOT.glob("bindings/fortran/halyard_*.[fF]90"), ROOT / "bindings/fortran/typed.inc"]
        source = re.sub(r"&\n *", "", "".join(module.read_text() for module in modules)).replace(" typed_", " halyard_")
        public = set(re.findall(r"halyard_\w+", " ".join(re.findall(r"(?m)^ *public :: (.*)", source))))
        rows = dict(re.findall(r"(?m)^\| `(halyard_\w+)(\(.*)", page.replace(", a function", "")))
        self.assertEqual(set(rows), public - {"halyard_checkpoint_info", "halyard_edge"})  # two types
        for name, arguments in re.findall(r"(?:subroutine|function) (halyard_\w+)\((.*?)\)", source):
            if name in rows:
                with self.subTest(name):
                    self.assertEqual(*(set(re.findall(r"\w+", text)) - {"stat", "by_name"} for text in (rows[name], arguments)))


if __name__ == "__main__":
    unittest.main()
