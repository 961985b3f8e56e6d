"""A process has one PMI session, and whoever began it ends it."""
import os
import socket
import subprocess
import unittest

from harness import test_program

ANSWERS = {"init": "response_to_init", "get_my_kvsname": "my_kvsname kvsname=job", "put": "put_result",
           "barrier_in": "barrier_out", "get": "get_result value={}", "finalize": "finalize_ack"}


def serve(connection: socket.socket) -> str:
    """Answers until the first finalize, as mpiexec does, and returns who sent that."""
    values: dict[str, str] = {}
    with connection, connection.makefile() as requests:
        for line in requests:
            fields = dict(field.split("=", 1) for field in line.split())
            if fields["cmd"] == "put":
                values[fields["key"]] = fields["value"]
            answer = ANSWERS[fields["cmd"]].format(values.get(fields.get("key", "")))
            connection.sendall(f"cmd={answer}\n".encode())
            if fields["cmd"] == "finalize":
                return fields.get("by", "halyard")
    return "nobody"


class Session(unittest.TestCase):
    def ended_by(self, mpi: str) -> str:
        ours, theirs = socket.socketpair()
        with theirs:
            variables = {**os.environ, "PMI_FD": str(theirs.fileno()), "PMI_RANK": "0", "PMI_SIZE": "1", "HALYARD_INTERFACES": "lo"}
            rank = subprocess.Popen([test_program("pmi_beside_mpi"), mpi], pass_fds=[theirs.fileno()], env=variables)
        sender = serve(ours)
        self.assertEqual(rank.wait(), 0)
        return sender

    def test_halyard_ends_its_own(self) -> None:
        self.assertEqual(self.ended_by("unused"), "halyard")

    def test_mpi_ends_the_one_that_it_began(self) -> None:
        for mpi in "visible", "hidden":
            self.assertEqual(self.ended_by(mpi), "mpi")

    def test_the_launcher_still_learns_that_mpi_was_not_finalized(self) -> None:
        self.assertEqual(self.ended_by("unfinished"), "nobody")


if __name__ == "__main__":
    unittest.main()
