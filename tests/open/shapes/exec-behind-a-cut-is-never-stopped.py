#!/usr/bin/python3
"""Three hosts with one rank each, and a spare. Host 2 is cut off, and its rank then becomes a script by exec, without halyard_finalize.
That must have stopped before the new rank writes. CONTROL=1: no exec."""
import os
from rig import CONTROL, Job, build, main, need, now, read, write

PROGRAM = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <halyard.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
uint32_t incarnation;
void* write_result(void* unused) {
  const int file = open("result", O_WRONLY | O_APPEND | O_CREAT, 0600);
  for (struct timespec t; !clock_gettime(CLOCK_REALTIME, &t); usleep(10000)) dprintf(file, "%ld.%09ld %u\n", t.tv_sec, t.tv_nsec, incarnation);
}
int main(void) {
  int rank;
  void* target;
  pthread_t thread;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation)) return 1;
  if (halyard_alloc(65536, 64, &target)) return 1;
  if (rank != 2) for (;; usleep(10000)) if (halyard_barrier(HALYARD_WORLD)) return 75;
  pthread_create(&thread, NULL, write_result, NULL);
  while (access("put", F_OK) || incarnation > 0) usleep(5000);
  if (access("no-exec", F_OK)) execl("/bin/sh", "sh", "-c", "while :; do echo $(date +%s.%N) 0 >>result; sleep 0.02; done", NULL);
  pause();
}
'''


def scenario(folder):
    job = Job(folder, [build(f"{folder}/writer", PROGRAM)], 3, 3, HALYARD_IGNORE_FILES="result").start(spares=1)

    def lines():
        return [(float(t), int(inc)) for t, inc in map(str.split, read(f"{folder}/result").split("\n")[:-1])]

    need(lambda: len(lines()) > 200, 40, "the job did not start")
    need(lambda: lines()[-1][1] == 0, 0, "the job restarted by itself")
    if CONTROL:
        write(f"{folder}/no-exec")
    job.network.cut_off([2])
    began = now()
    write(f"{folder}/put")
    need(lambda: sum(inc > 0 for _, inc in lines()) > int(os.environ.get("LINES_NEW", 500)), 60, "no incarnation followed")
    job.show()
    last_old, first_new = max(t for t, inc in lines() if inc == 0) - began, min(t for t, inc in lines() if inc > 0) - began
    return (last_old > first_new,
            f"the old rank wrote until {last_old:.2f} s after the cut, and the new one from {first_new:.2f} s; watched for {now() - began:.1f} s")


main(scenario)
