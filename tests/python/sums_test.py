"""A floating-point sum under a launcher that deals the ranks to the hosts in its own way."""
import subprocess
import unittest

from programs_test import PACKAGE, WithFolder, script


class SumOnHostsInTurn(WithFolder):
    def bits_on(self, hosts: str) -> str:
        """Each rank has the host name in its place."""
        return self.output_of("mpiexec.mpich", "-localhost", "127.0.0.1", "-n", 4, "unshare", "--uts", "sh", "-c",
                              'hostname $(echo $0 | cut -c $((PMI_RANK + 1))) && exec "$@"', hosts, *script("""
            halyard.init()
            total = halyard.world.allreduce(np.random.default_rng(halyard.rank()).random(1000))
            if halyard.rank() == 0:
                print(total.tobytes().hex())"""), **PACKAGE, HALYARD_INTERFACES="lo", HALYARD_SECRET=str(self.folder) * 2)

    def test_has_the_bits_of_one_host(self) -> None:
        if subprocess.run(["unshare", "--uts", "true"], capture_output=True).returncode:
            self.skipTest("giving each rank a host name needs root")
        expected = self.bits_on("aaaa")
        for hosts in "aabb", "abab", "abca":
            self.assertTrue(self.bits_on(hosts) == expected, f"the bits differ on {hosts}")


if __name__ == "__main__":
    unittest.main()
