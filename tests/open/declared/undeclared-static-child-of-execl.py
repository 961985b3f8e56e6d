#!/usr/bin/python3
"""Each step starts a static program with fork and execl, and it appends a line. Lines come twice, with status 0. CONTROL=1 uses execv."""
import subprocess
from common import CONTROL, TOP, differs, run, stepping, verdict

STATIC = '#include <stdio.h>\nint main(void) { return fputs("line\\n", fopen("report", "a")) < 0; }'
STARTER = """#include <sys/wait.h>
#include <unistd.h>
int start(void) {
  int status = 1;
  const pid_t child = fork();
  if (child == 0) _exit(%s);
  waitpid(child, &status, 0);
  return status;
}""" % ('execv("../../static", (char*[]){"static", NULL})' if CONTROL else 'execl("../../static", "static", (char*)NULL)')
for text, *options in (STATIC, "-static", "-o", "static"), (STARTER, "-shared", "-fPIC", "-o", "starter.so"):
    subprocess.run(["cc", "-xc", "-", *options], input=text, text=True, cwd=TOP, check=True)
program = stepping("assert starter.start() == 0", 'import ctypes; starter = ctypes.CDLL("../../starter.so")')
calm, killed = run("calm", program), run("killed", program, KILL="8")
verdict(2 if calm[0] or killed[0] not in (0, 65) else int(killed[0] == 0 and differs(calm, killed)))
