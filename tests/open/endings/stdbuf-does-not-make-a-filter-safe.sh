#!/bin/bash
# The ranks run as `./solve | stdbuf -oL python3 stamp.py`, as the warning advises, and a killed and resumed job loses the lines of saved steps with status 0 and no word
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
top=$(mktemp -d) && cd "$top" || exit 2
trap 'rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
unset PYTHONUNBUFFERED
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
cat >solve.c <<'END'
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <signal.h>
#include <unistd.h>
#define E getenv
int main(int c,char**v){ if(E("EARLY")){fprintf(stderr,"cannot read model\n");return 2;}
 int rank;uint32_t inc;halyard_checkpoint cp;double t=0;halyard_status st;uint64_t step;
 halyard_checkpoint_options o={sizeof o};o.interval_steps=4;
 if(halyard_init_resilient(NULL)||halyard_rank(&rank)||halyard_incarnation(&inc)||halyard_checkpoint_create(HALYARD_WORLD,&o,&cp)||halyard_checkpoint_add(cp,"t",&t,8))return 1;
 if(c>1&&halyard_checkpoint_add_input(cp,v[1]))return 1;
 while(halyard_checkpoint_loop(cp,&st,&step))for(;step<12&&!st;step++){ if((st=halyard_checkpoint_step(cp,step)))break;
  if(!rank&&!E("QUIET"))printf("step %d\n",(int)step),fflush(stdout); usleep(E("PACE")?atoi(E("PACE")):1000); st=halyard_barrier(HALYARD_WORLD);
  if(step==9&&!inc&&E("KILL")&&!halyard_checkpoint_wait(cp)&&!rank)raise(9);
  if(step==9&&E("HOLD")&&!halyard_checkpoint_wait(cp))fclose(fopen("held","w")),sleep(100);}
 if(st)return fprintf(stderr,"%s\n",halyard_last_error()->message),1;
 return halyard_finalize();}
END
cc solve.c -o solve $(pkg-config --cflags --libs halyard) || exit 2
cat >stamp.py <<'END'
import sys
for l in sys.stdin: print("L",l,end="")
END
control && filter="$py stamp.py" || filter="stdbuf -oL $py stamp.py"
words=(-n 1 --checkpoint-dir saved --input /dev/null -- sh -c "./solve | $filter")
PACE=100000 HOLD=1 halyard run "${words[@]}" >first & job=$!
for i in $(seq 600); do [ -e held ] && break; sleep 0.05; done
kill -9 $job; wait $job; [ -e held ] || exit 2
sleep 1
run "${words[@]}" >second; status=$?
lines=$(sort -u first second | wc -l)
echo "status $status, $lines of 12 lines"; [ $status != 0 ] || [ $lines = 12 ]
