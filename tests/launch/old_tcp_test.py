"""A kernel that cannot show a broken connection is refused where that matters."""
import unittest

from harness import program
from launching import MEMBER, LaunchTest

OLD = "env", f"LD_PRELOAD={program('../lib/libshort_tcp_info.so')}"


class OldTcp(LaunchTest):
    def test_one_host_runs(self) -> None:
        self.expect(self.run_job(2, *OLD, MEMBER), 0)

    def test_two_hosts_are_refused(self) -> None:
        hosts = self.hosts(2, 2, *OLD, MEMBER)
        self.assertNotIn(0, [host.wait() for host in hosts], hosts)
        self.assertIn("needs Linux 5.4", "".join(host.err + host.out for host in hosts))


if __name__ == "__main__":
    unittest.main()
