"""What can be checked of packaging/kubernetes/job.yaml with no cluster: its fields, and its command line."""
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import SKIPPED, Network, Started, enter_private_namespaces, send_signal, test_program

try:
    import yaml
    from kubernetes import client
except ImportError:
    if sys.executable == os.environ["PYTHON"]:
        print("skipped: this needs Python's yaml and kubernetes packages")
        sys.exit(SKIPPED)
    os.execv(os.environ["PYTHON"], [os.environ["PYTHON"], "-B", *sys.argv])

MANIFEST = Path(__file__).resolve().parents[2] / "packaging/kubernetes/job.yaml"
PARTS = {part["kind"]: part for part in yaml.safe_load_all(MANIFEST.read_text())}
# These are newer than Debian 12's client.
POLICIES = {"successPolicy": {"rules": [{"succeededCount": 1}]},
            "podFailurePolicy": {"rules": [{"action": "Ignore", "onPodConditions": [{"type": "DisruptionTarget", "status": "True"}]}]}}


class Kubernetes(unittest.TestCase):
    def check_against_model(self, value, model, where):
        """The client's models are generated from the API's schema."""
        if items := re.fullmatch(r"list\[(.*)\]|dict[(\[]str, (.*)[)\]]", model):
            self.assertIsInstance(value, list if items[1] else dict, where)
            for item in value if items[1] else value.values():
                self.check_against_model(item, items[1] or items[2], where)
        elif model.startswith("V1"):
            kind = getattr(client, model)
            fields = {key: name for name, key in kind.attribute_map.items()}
            value = {key: item for key, item in value.items() if key in fields or (key, item) not in POLICIES.items()}
            self.assertLessEqual(value.keys(), fields.keys(), where)
            kind(**{fields[key]: item for key, item in value.items()})  # raises if a required field is missing
            for key, item in value.items():
                self.check_against_model(item, kind.openapi_types[fields[key]], f"{where}.{key}")
        else:
            self.assertEqual(type(value).__name__, model, where)

    def test_every_field_is_one_that_kubernetes_knows(self):
        for kind, part in PARTS.items():
            self.check_against_model(part, f"V1{kind}", kind)

    def test_evictions_do_not_use_up_the_jobs_pods(self):
        self.assertEqual(PARTS["Job"]["spec"].get("podFailurePolicy"), POLICIES["podFailurePolicy"])

    def test_the_command_that_applies_it_puts_the_secret_on_no_command_line(self):
        (command,) = re.findall(r"(?m)^# +(.*\| kubectl .*)", MANIFEST.read_text())
        self.assertIn(command, (MANIFEST.parents[2] / "docs/schedulers.md").read_text())
        done = subprocess.run(["bash", "-c", f"kubectl() {{ cat; }}; set -x; {command}"], cwd=MANIFEST.parent,
                              capture_output=True, text=True, check=True)
        secret = next(yaml.safe_load_all(done.stdout))["stringData"]["secret"]
        self.assertGreaterEqual(len(secret), 32)
        self.assertNotIn(secret, done.stderr)

    def test_the_pods_command_runs_and_a_lost_pod_is_replaced(self):
        """This plays the Job controller and the cluster's DNS. A replacement pod has a new address."""
        job, service = PARTS["Job"], PARTS["Service"]
        pod, pods = job["spec"]["template"]["spec"], job["spec"]["completions"]
        (container,) = pod["containers"]
        self.assertEqual((job["spec"]["parallelism"], pod["subdomain"], service["spec"]["selector"]),
                         (pods, service["metadata"]["name"], {"job-name": job["metadata"]["name"]}))
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        network, names, secret = Network(pods + 1), folder / "hosts", secrets.token_hex()
        names.touch()
        subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
        addresses = {}

        def value_of(variable, index):
            if reference := variable.get("valueFrom", {}).get("secretKeyRef"):
                self.assertEqual(reference["name"], PARTS["Secret"]["metadata"]["name"])
                return PARTS["Secret"]["stringData"][reference["key"]].replace("REPLACE-ME", secret)
            return variable.get("value") or {"metadata.annotations['batch.kubernetes.io/job-completion-index']": str(index)}[
                variable["valueFrom"]["fieldRef"]["fieldPath"]]

        def start(index, machine):
            addresses[f"{job['metadata']['name']}-{index}.{pod['subdomain']}"] = machine.address
            names.write_text("".join(f"{address} {name}\n" for name, address in addresses.items()))
            variables = {variable["name"]: value_of(variable, index) for variable in container["env"]}
            *command, _program = (re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], word) for word in container["command"])
            started = Started([*machine.enter, *command, test_program("checkpoint_workload"), f"stop={folder}/stop",
                               "every=100", "step_us=2000"],
                              os.environ | variables | {"PATH": f"{os.environ['BINARIES']}:{os.environ['PATH']}"})
            self.addCleanup(started.close)
            return started

        launchers = [start(index, network[index]) for index in range(pods)]
        launchers[1].wait_for(" saved ", 8)
        send_signal(network.processes([network[0]]), signal.SIGKILL)
        launchers[0] = start(0, network[pods])
        launchers[0].wait_for("in place of host 0")
        launchers[0].wait_for(" saved ", 4)
        subprocess.run([f"{os.environ['BINARIES']}/halyard", "drain", "3"], env={"HALYARD_SECRET": secret}, check=True, timeout=120)
        self.assertEqual(launchers.pop().wait(), 143, "a drained pod would complete the Job")
        (folder / "stop").touch()
        for launcher in launchers:
            self.assertEqual(launcher.wait(), 0, launcher)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
