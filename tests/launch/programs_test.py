"""The ranks of one job run one program, unless they say otherwise."""
import shutil
import unittest
from pathlib import Path

from launching import MEMBER, LaunchTest
import other_launchers_test as others

REFUSAL = "ranks 0 and 1 run different programs; if that is meant, set HALYARD_MIXED_PROGRAMS=on"


class Programs(LaunchTest):
    def copy(self, name: str, difference: bytes = b"") -> Path:
        path = self.folder / name
        path.parent.mkdir(exist_ok=True)
        shutil.copy(MEMBER, path)
        with open(path, "ab") as file:
            file.write(difference)
        return path

    def by_rank(self, first: object, second: object) -> list[str]:
        return ["sh", "-c", f"if [ ${{HALYARD_RANK:-$PMI_RANK}} = 0 ]; then exec {first}; else exec {second}; fi"]

    def expect_refusal(self, *launchers) -> None:
        for launcher in launchers:
            self.assertNotEqual(launcher.wait(), 0, launcher)
            self.assertEqual(launcher.out, "")
        self.assertIn(REFUSAL, "".join(launcher.err for launcher in launchers))


class OneProgram(Programs):
    def test_a_ranks_second_program_does_not_join_the_others_first_and_the_script_starts_again(self) -> None:
        """Rank 1's first program is killed once before it has loaded the library."""
        second = self.copy("second", b"2")
        for between in ";", "&&":
            sign = self.folder / f"killed-{len(between)}"
            first = f"sh -c '[ $HALYARD_RANK = 1 ] && mkdir {sign} 2>/dev/null && kill -KILL $$; exec {MEMBER}'"
            job = self.run_job(2, "sh", "-c", f"{first} {between} {second}", options=["--restarts", 1])
            self.expect(job, 0)
            self.assertEqual([job.out.count(f"rank {rank} of 2") for rank in range(2)], [2, 2], job)

    def test_two_programs_are_refused_on_one_host_and_on_two_and_each_rank_names_its_own(self) -> None:
        other = self.copy("other", b"2")
        job = self.run_job(2, *self.by_rank(MEMBER, other))
        self.expect_refusal(job)
        self.assertIn(f'this rank runs "{other}"', job.err)
        self.expect_refusal(*self.hosts(2, 2, *self.by_rank(MEMBER, other)))

    def test_one_name_is_another_build_only_on_another_host(self) -> None:
        builds = self.by_rank(self.copy("old/wave"), self.copy("new/wave", b"2"))
        self.expect(self.hosts(2, 2, *builds), 0)
        self.expect_refusal(self.run_job(2, *builds))

    def test_a_copy_is_the_same_program_whatever_its_name_and_arguments(self) -> None:
        self.expect(self.run_job(2, *self.by_rank(MEMBER, f"{self.copy('copy')} hello")), 0)

    def test_a_mixture_needs_the_word_of_every_rank(self) -> None:
        other = self.copy("other", b"2")
        self.expect(self.run_job(2, *self.by_rank(MEMBER, other), MIXED_PROGRAMS="on"), 0)
        self.expect([self.host(index, 2, 2, program, options=["--mixed"]) for index, program in enumerate([MEMBER, other])], 0)
        self.expect_refusal(self.run_job(2, *self.by_rank(f"env HALYARD_MIXED_PROGRAMS=on {MEMBER}", other)))


class SideBySide(Programs):
    def test_another_launchers_list_of_programs_is_meant_but_a_wrappers_choice_is_not(self) -> None:
        other = self.copy("other", b"2")
        for launcher in others.Mpich.LAUNCHER, others.OpenMpi.LAUNCHER:
            self.expect(self.start([*launcher, "-n", 1, MEMBER, ":", "-n", 2, other]), 0)
        self.expect_refusal(self.start([*others.Mpich.LAUNCHER, "-n", 2, *self.by_rank(MEMBER, other)]))


if __name__ == "__main__":
    unittest.main()
