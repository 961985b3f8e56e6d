"""`halyard run` and the batch script, under a real Slurm with four node daemons, all in private namespaces."""
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import HANG_SECONDS, SKIPPED, enter_private_namespaces, program, send_signal, test_program, until
from harness.process import processes_with

SCRIPT = Path(__file__).resolve().parents[2] / "packaging/slurm/job.sbatch"
NODES = [f"sim{number:02}" for number in range(8, 12)]
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
SlurmctldLogFile={folder}/controller.log
SlurmdLogFile={folder}/%n.log
ProctrackType=proctrack/linuxproc
MailProg=/bin/true
KillWait=5
MessageTimeout=60
ReturnToService=2
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
NodeName=sim[08-11] NodeHostname={host} NodeAddr=127.0.0.1 Port=[7001-7004] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""


def run(*command, **environment):
    done = subprocess.run(list(map(str, command)), env=os.environ | environment, capture_output=True, text=True,
                          stdin=subprocess.DEVNULL, timeout=HANG_SECONDS)
    assert done.returncode == 0, done
    return done.stdout


def slurm_processes(node):
    """The node's daemon, its step daemons, and their descendants."""
    children = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            children.setdefault(int(stat.read_text().rpartition(")")[2].split()[1]), []).append(int(stat.parent.name))
        except OSError:
            pass  # it has just exited
    found = processes_with(f"DAEMON_OF={node}")
    for pid in found:
        found += [child for child in children.get(pid, []) if child not in found]
    return found


class Slurm(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        # Slurm's lookups want the machine to have an address other than loopback.
        run("sh", "-ec", "ip link set lo up; ip link add dev local type bridge; ip address add 198.18.0.1/24 dev local")
        (folder / "slurm.conf").write_text(CONFIGURATION.format(folder=folder, host=socket.gethostname().partition(".")[0]))
        os.environ |= {"SLURM_CONF": str(folder / "slurm.conf"), "PATH": f"{os.environ['BINARIES']}:{os.environ['PATH']}"}
        cls.daemons = [subprocess.Popen(["slurmctld", "-D"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
        cls.addClassCleanup(lambda: [(daemon.kill(), daemon.wait()) for daemon in cls.daemons])

    def setUp(self):
        os.chdir(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(os.chdir, "/")
        for node in NODES:
            if not slurm_processes(node):
                self.daemons.append(subprocess.Popen(["slurmd", "-D", "-c", "-N", node], env=os.environ | {"DAEMON_OF": node}, cwd="/",
                                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        until(lambda: run("sinfo", "-h", "-o", "%D %T") == "4 idle\n", lambda: f"idle nodes: {run('sinfo')}", interval=0.2)

    def submit(self, *command, **environment):
        self.job = run("sbatch", "--parsable", "--cpus-per-task=2", "--output=log", SCRIPT, *command, **environment).strip()

    def log(self):
        return Path("log").read_text() if Path("log").exists() else ""

    def await_log(self, pattern, times=1):
        until(lambda: len(re.findall(pattern, self.log())) >= times, lambda: f"'{pattern}':\n{self.log()[-4000:]}", interval=0.1)

    def await_state(self, *states):
        def state():
            return re.search(r"JobState=(\w+)", run("scontrol", "show", "job", self.job))[1]
        until(lambda: state() in (*states, "COMPLETED", "FAILED"), lambda: f"{states}:\n{self.log()[-4000:]}", interval=0.2)
        controller = Path(os.environ["SLURM_CONF"]).with_name("controller.log")
        self.assertIn(state(), states, self.log()[-4000:] + controller.read_text()[-2000:])

    def start_requeued_job(self):
        """Slurm would hold it for two minutes. It refuses a job that starts in the second in which it was requeued."""
        self.await_state("PENDING")
        run("scontrol", "update", f"JobId={self.job}", "StartTime=now+2")

    def test_each_task_of_a_step_becomes_a_host(self):
        srun = "srun", "--nodes=4", "--ntasks-per-node=1", "halyard"
        output = run(*srun, "run", "-n", 8, "--", test_program("launch_member"), HALYARD_SECRET=secrets.token_hex())
        self.assertEqual(sorted(output.splitlines()), [f"rank {rank} of 8 on host {rank // 2}, incarnation 0" for rank in range(8)])
        output = run(*srun, "run", "-n", 1, "--hosts", 1, "--", test_program("launch_member"))
        self.assertEqual(output.splitlines(), ["rank 0 of 1 on host 0, incarnation 0"] * 4)
        self.assertIn('"ranks":8', run(*srun, "bench", "halo", "-n", 8, "--steps", 10, "--json", HALYARD_SECRET=secrets.token_hex()))

    def test_so_it_does_from_an_interactive_shell_whose_own_commands_stay_on_one_host(self):
        job = f"halyard run -n 4 -- {test_program('launch_member')}"
        Path("typed").write_text(f"""[ -t 0 ] || exit 0
            {job} >alone
            srun --overlap --nodes=4 --ntasks-per-node=1 {job} >step
            sbatch --parsable --nodes=1 --output=log --wrap '{job}' >submitted
            """)
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        subprocess.run("srun --nodes=4 --pty sh typed".split(), stdin=terminal, stdout=terminal, stderr=terminal, check=True,
                       env=os.environ | {"HALYARD_SECRET": secrets.token_hex()}, timeout=HANG_SECONDS)
        self.job = Path("submitted").read_text().strip()
        self.await_state("COMPLETED")
        for file, hosts in ("alone", "0000"), ("step", "0123"), ("log", "0000"):
            self.assertEqual(sorted(re.findall(r"on host (\d)", Path(file).read_text())), list(hosts), file)

    def test_a_spare_takes_the_place_of_a_node_that_fails(self):
        self.submit(test_program("checkpoint_workload"), "stop=stop", "every=100", "step_us=2000")
        self.await_log(r"(?m)^\d+ saved ", 12)
        victims = slurm_processes(NODES[1])
        for blow in signal.SIGSTOP, signal.SIGKILL:
            send_signal(victims, blow)
        run("scontrol", "update", f"NodeName={NODES[1]}", "State=DOWN", "Reason=test")
        self.await_log("in place of host 1")
        self.await_log(r"(?m)^\d+ restored [1-9]", 6)
        Path("stop").touch()
        self.await_state("COMPLETED")
        self.assertNotIn("requeue", self.log())
        run("scontrol", "update", f"NodeName={NODES[1]}", "State=RESUME")

    def test_a_job_that_fails_is_requeued_and_resumes_from_its_directory(self):
        shot = program("halyard-seismic"), "--size", "16x4x8", "--steps", 200, "--checkpoint-every", 20
        wanted = run("halyard", "run", "-n", 2, "--", *shot).splitlines()[-1]
        # In the first attempt a rank dies, and may not be replaced.
        self.submit("sh", "-c", '[ -n "$SLURM_RESTART_COUNT" ] || set -- "$@" --crash 3@130; exec "$@"', "sh",
                    *shot, "--checkpoint-dir", "checkpoints", RESTARTS="0")
        self.await_log("the job has failed; requeueing")
        self.start_requeued_job()
        self.await_state("COMPLETED")
        self.assertRegex(self.log(), rf"(?s)resumed at step 1[02]0\n.*{wanted}")

    def test_a_job_is_requeued_before_its_time_limit_but_not_for_ever(self):
        self.submit(test_program("checkpoint_workload"), "stop=stop", "every=100", "step_us=2000", REQUEUES="1")
        self.await_log(r"(?m)^\d+ saved ")
        run("scancel", "--batch", "--signal=USR1", self.job)  # as --signal does
        self.await_log("the time limit is near; requeueing")
        self.await_state("PENDING")
        saves = self.log().count(" saved ")
        self.start_requeued_job()
        self.await_log(" saved ", saves + 1)
        run("scancel", "--batch", "--signal=USR1", self.job)
        self.await_state("FAILED")


if __name__ == "__main__":
    if not all(shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin") for name in ("slurmctld", "slurmd", "sbatch")):
        print("skipped: `scripts/install-packages slurm` installs what this needs")
        sys.exit(SKIPPED)
    enter_private_namespaces()
    unittest.main()
