"""The faults of machines. Every machine plays its own part in each, at the same time and with the same draws.

So a job on real machines needs nothing but a common clock."""
import random
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from faults import LONGEST_HARMLESS_PAUSE
from harness import send_signal, sleep_until

SECONDS = {}  # by kind: how long it takes, until the job should be at work again


def lasts(seconds):
    def register(method):
        SECONDS[method.__name__] = seconds
        return method
    return register


class Part:
    def __init__(self, me, seed, victims, start):
        """`victims` lists every machine, with the first to be harmed first."""
        self.me, self.draws, self.victims, self.start = me, random.Random(seed), victims, start
        self.ranks = self.draws.sample(range(me.options.hosts * me.options.ranks_per_host), 3)
        self.first = me.number == victims[0]

    def _at(self, seconds):
        sleep_until(self.start + seconds)

    def _kill(self, kind, *ranks, fails="all"):
        here = {rank: pid for rank, pid in self.me.ranks().items() if rank in ranks}
        if here:
            with self.me.noted(kind, fails, sorted(here)):
                send_signal(here.values(), SIGKILL)

    def _pause(self, kind, pids, seconds, ranks=None):
        with self.me.noted(kind, "all" if seconds > 2 else "none", ranks) as fault:
            send_signal(pids, SIGSTOP)
            time.sleep(seconds)
            send_signal(pids, SIGCONT)
            if seconds < 2 and time.time() - fault["at"] > LONGEST_HARMLESS_PAUSE:
                fault["fails"] = "any"

    def _pause_launcher(self, seconds):
        """Its ranks run on, and one of them is killed."""
        threading.Timer(min(1, seconds - 0.1), self._kill, ["kill", *sorted(self.me.ranks())[:1]]).start()
        with self.me.noted("paused launcher", "any"):
            self.me.launcher.process.send_signal(SIGSTOP)
            time.sleep(seconds)
            self.me.launcher.process.send_signal(SIGCONT)

    def _cut(self, kind, side, seconds, fails="all", hears=False, is_heard=False):
        until = time.time() + seconds
        if self.me.number not in side:
            self.me.block([] if is_heard else side)
            sleep_until(until)
            return self.me.heal()
        with self.me.noted(kind, fails, cut=True, at=until - seconds) as fault:
            self.me.block([] if hears else set(self.victims) - set(side))
            fault["in_place"] = time.time()
            sleep_until(until)
            self.me.heal()

    def _come_back(self):
        """With its old command and an empty disk."""
        self.me.empty_disk()
        self.me.start(self.me.usual_index)

    def _lose(self, kind, side, seconds):
        """The machines go silent. Their processes are killed once the others can no longer hear of it."""
        until = time.time() + seconds
        if self.me.number not in side:
            return self._cut(kind, side, seconds)
        pids = self.me.pids()
        with self.me.noted(kind, "all"):
            send_signal(pids, SIGSTOP)
            self.me.block(set(self.victims) - {self.me.number})
            time.sleep(0.2)
            self.me.kill()
            sleep_until(until)
            self.me.heal()
            self._come_back()

    def _give_notice(self):
        index = self.me.index()
        with self.me.noted("notice", "moved"):
            self.me.launcher.process.send_signal(SIGTERM)
            self.me.await_exit("a launcher that was given notice", None if index is None else 143, 40)
        self._come_back()

    def _drain(self, calm):
        if (index := self.me.index()) is None:
            return
        with self.me.noted("drain", "moved"):
            status = self.me.drain(index, 0 if calm else None)
            self.me.await_exit("a drained launcher", 0 if status == 0 else None, 10)
        self._come_back()

    @lasts(4)
    def kill(self):
        self._kill("kill", self.ranks[0])

    @lasts(4)
    def kill_two(self):
        self._kill("kill two", *self.ranks[:2])

    @lasts(6)
    def kill_in_restore(self):
        self._kill("kill", self.ranks[0])
        self._at(self.draws.uniform(0.02, 0.5))
        self._kill("kill in a restore", self.draws.choice(self.ranks), fails="any")

    @lasts(12)
    def crash_loop(self):
        """One rank keeps crashing, and meanwhile another does once."""
        for turn in range(20):
            self._at(turn * 0.4)
            self._kill("crash in a loop", self.ranks[0], fails="any")
            if turn == 2:
                self._kill("kill", self.ranks[1])

    @lasts(8)
    def long_pause(self):
        if pid := self.me.ranks().get(self.ranks[0]):
            self._pause("long pause", [pid], self.draws.uniform(2.05, 3.2), self.ranks[:1])

    @lasts(4)
    def short_host_pause(self):
        if self.first:
            self._pause("host's short pause", self.me.pids(), 1.5)

    @lasts(10)
    def long_host_pause(self):
        """It wakes at about the time of the takeover, or well after it."""
        if self.first:
            self._pause("host's long pause", self.me.pids(), self.draws.choice([self.draws.uniform(2.1, 3.2)] * 2 + [5]))

    @lasts(11)
    def cut(self):
        self._cut("cut", self.victims[:1], self.draws.uniform(3.2, 5))

    @lasts(9)
    def brief_cut(self):
        self._cut("brief cut", self.victims[:1], self.draws.uniform(1.8, 3), "any")

    @lasts(10)
    def deaf(self):
        self._cut("deaf host", self.victims[:1], 4, is_heard=True)

    @lasts(10)
    def mute(self):
        self._cut("mute host", self.victims[:1], 4, hears=True)

    @lasts(16)
    def flap(self):
        for _ in range(3):
            self._cut("flapping link", self.victims[:1], self.draws.uniform(2.2, 2.9), "any")
            time.sleep(self.draws.uniform(0.05, 0.6))

    @lasts(13)
    def partition(self):
        """On one machine, the last of the victims is a spare. So there is one on each side."""
        self._cut("partition", [*self.victims[:2], self.victims[-1]], self.draws.uniform(3.2, 7))

    @lasts(18)
    def pair_stays_cut(self):
        """A rank is killed meanwhile."""
        pair = self.victims[:2]
        others = [other for other in pair if other != self.me.number] if self.me.number in pair else []
        self.me.block(others)
        self._at(4)
        self._kill("kill during a cut", self.ranks[0])
        self._at(12)
        if others:
            with self.me.noted("cut pair", "any", cut=True, other=others[0], at=self.start):
                self.me.heal()

    @lasts(11)
    def lose(self):
        self._lose("lost host", self.victims[:1], 7)

    @lasts(12)
    def lose_two(self):
        self._lose("two lost hosts", self.victims[:2], 7)

    @lasts(12)
    def lose_with_a_spare(self):
        self._lose("host lost with a spare", [self.victims[0], self.victims[-1]], 7)

    @lasts(13)
    def lose_three(self):
        """This may be more than the level names, so it needs a shared directory, or start_again=1 and none."""
        self._lose("three lost hosts", self.victims[:3], 7)

    @lasts(23)
    def lose_for_long(self):
        """With no spare, the survivors take its ranks until it comes back."""
        self._lose("host lost for long", self.victims[:1], 16)

    @lasts(9)
    def reboot(self):
        self._lose("reboot", self.victims[:1], self.draws.uniform(0.4, 3.2))

    @lasts(13)
    def lose_in_restore(self):
        self._kill("kill", self.ranks[0])
        self._at(self.draws.uniform(0.02, 0.5))
        self._lose("host lost in a restore", self.victims[:1], 6)

    @lasts(16)
    def lose_the_spare(self):
        """The machine that takes over is lost too, as soon as it has started a rank."""
        delay, idle = self.draws.uniform(0, 0.3), not self.me.ranks()
        if self.first or not idle:
            return self._lose("lost host", self.victims[:1], 8)
        self.me.block(self.victims[:1])
        while time.time() < self.start + 4 and not self.me.ranks():
            time.sleep(0.02)
        if time.time() < self.start + 4:
            time.sleep(delay)
            self._lose("spare lost in a takeover", [self.me.number], 5)
        self._at(8)
        self.me.heal()

    @lasts(11)
    def kill_launcher(self):
        if self.first:
            with self.me.noted("killed launcher", "all"):
                self.me.launcher.process.kill()
                self._at(6)
                self.me.kill()
                self._come_back()

    @lasts(12)
    def pause_launcher(self):
        if self.first:
            self._pause_launcher(self.draws.uniform(2, 7))

    @lasts(12)
    def pause_launcher_in_takeover(self):
        """It wakes with old news of a host whose ranks have moved meanwhile."""
        away, stop, wake = self.draws.uniform(1.5, 2.3), self.draws.uniform(1.8, 2.3), self.draws.uniform(3.2, 4.2)
        if self.me.number == self.victims[1]:
            threading.Timer(stop, self._pause_launcher, [wake - stop]).start()
        self._lose("reboot", self.victims[:1], away)
        self._at(wake + 0.1)

    @lasts(16)
    def there_and_back(self):
        """A host is mute until a spare has its index. That spare is lost at once, so the host may take the index again.
        Just then a third launcher is paused, and wakes with old news."""
        idle = not self.me.ranks()
        self.mute()
        if idle and (pids := self.me.pids()) and self.me.ranks():
            with self.me.noted("reboot", "all"):
                send_signal(pids, SIGSTOP)
                self._at(6)
                self.me.kill()
                self._come_back()
        self._at(6.1)
        if self.me.number == self.victims[1]:
            self._pause_launcher(2.04)

    @lasts(8)
    def drain_from_afar(self):
        index = self.draws.randrange(self.me.options.hosts)
        if self.me.index() == index:
            with self.me.noted("drain", "moved"):
                self._at(0.3)
                if self.first:
                    self.me.drain(index, 0)
                self.me.await_exit("a drained launcher", 0, 30)
            self._come_back()
        elif self.first:
            self._at(0.3)
            self.me.drain(index, 0)

    @lasts(7)
    def drain(self):
        if self.first:
            self._drain(calm=True)

    @lasts(7)
    def notice(self):
        if self.first:
            self._give_notice()

    @lasts(9)
    def two_notices(self):
        delay = self.draws.uniform(0, 0.4)
        if self.me.number in self.victims[:2]:
            self._at(0 if self.first else delay)
            self._give_notice()

    @lasts(12)
    def three_notices(self):
        delays = [0, self.draws.uniform(0, 0.4), self.draws.uniform(0, 0.4)]
        if self.me.number in self.victims[:3]:
            self._at(delays[self.victims.index(self.me.number)])
            self._give_notice()

    @lasts(10)
    def kill_in_drain(self):
        if self.first:
            return self._drain(calm=False)
        self._at(self.draws.uniform(0, 0.6))
        self._kill("kill in a drain", self.ranks[0], fails="any")

    @lasts(13)
    def lose_in_notice(self):
        if self.first:
            return self._give_notice()
        self._at(self.draws.uniform(0, 0.6))
        self._lose("host lost in a drain", self.victims[1:2], 6)

    def _restart_job(self, index):
        """The machines come back under other indices, and one with an empty disk."""
        shuffled = self.draws.sample(range(self.me.options.hosts), self.me.options.hosts)
        with self.me.noted("whole job killed", "job"):
            self.me.kill()
            time.sleep(2.5)
            if self.first:
                self.me.empty_disk()
            self.me.job += 1
            self.me.usual_index = None if index is None else shuffled[index]
            self.me.start(self.me.usual_index)

    @lasts(12)
    def restart_job(self):
        """It needs a directory, as does the next."""
        index = self.me.index()
        self._at(0.5)
        self._restart_job(index)

    @lasts(20)
    def restart_job_after_zombie(self):
        """A host that has been replaced wakes, perhaps in the middle of a write, just before the job is killed."""
        if self.first:
            self._pause("host's long pause", self.me.pids(), 7)
        self._at(6.5)
        index = None if self.first else self.me.index()
        self._at(self.draws.uniform(7.1, 7.5))
        self._restart_job(index)
