"""Faults that aim at one rule of membership. They are dealt only if --kinds names them."""
import time
from concurrent.futures import ThreadPoolExecutor

import faults


class MembershipFaults(faults.Faults):
    def mute_in_stages(self):
        """A host misses one other, and then goes mute. Its verdict cannot spread, so it must cost nobody else, even
        after the heal."""
        host, rule = self._miss_another(1.4)
        self._cut("mute in stages", host, "all", 3.5, rule, "drop")
        self._job.settle()
        time.sleep(3)  # for whatever TCP still holds

    def _stop_then(self, second, gaps=(0.05, 2.2)):
        """A rank stops, and the host to which its verdict may be left then meets a fault of its own."""
        host, other = self._random.sample(self._team(), 2)
        victim, *mates = self._random.sample(self._job.ranks_on(host), self._job.options.ranks_per_host)
        gap = self._random.uniform(*gaps)
        with ThreadPoolExecutor(1) as in_turn:
            in_turn.submit(time.sleep, gap)
            later = in_turn.submit(second, host, mates, other)
            self._pause("long pause", [victim], 4)
        later.result()  # a second fault that could not be dealt must fail the run

    def _cut_host(self, host, *_):
        self._cut("cut", host, "all", 3.5, "drop", "drop")

    def stop_then_cut(self):
        self._stop_then(self._cut_host)

    def stop_then_cut_soon(self):
        """The answer is slowest for these gaps."""
        self._stop_then(self._cut_host, (0.45, 0.85))

    def stop_then_pause(self):
        self._stop_then(lambda host, mates, other: self._pause("short pause", mates, 1.5))

    def stop_then_cut_pair(self):
        self._stop_then(lambda host, mates, other: self._cut_pair(host, other))


KINDS = faults.kinds_of(MembershipFaults)
