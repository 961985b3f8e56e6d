#!/bin/bash
# Each step makes a whole snapshot with several ranks. After a restart the job ends with 65 if it returns 0 with no finalize, or (argument: abort) calls halyard_abort(0)
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
[ "$IN_OWN_NETWORK" ] || IN_OWN_NETWORK=1 exec unshare -n bash "$0" "$@"
ip link set lo up || exit 2
top=$(mktemp -d) && cd "$top" || exit 2
trap 'kill -9 $(jobs -p) 2>/dev/null; wait; rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 HALYARD_SECRET=$(head -c 24 /dev/urandom | base64)
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
await() { for _ in $(seq 600); do eval "$1" 2>/dev/null && return; sleep 0.1; done; echo "in vain: $1"; tail -n 20 log*; exit 2; }
host() { local i=$1; shift; halyard run --host-index $i --rendezvous 127.0.0.1:7000 "$@" >>log$i 2>&1 <${INPUT:-/dev/null} & pid[$i]=$!; }
spare() { local i=$1; shift; halyard run --spare --rendezvous 127.0.0.1:7000 "$@" >>log$i 2>&1 <${INPUT:-/dev/null} & pid[$i]=$!; }
finish() { await "! kill -0 ${pid[$1]}"; wait ${pid[$1]}; }
cat >n.c <<'END'
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <signal.h>
int main(int c,char**v){int rank;uint32_t inc;halyard_checkpoint cp;double t=0;halyard_status st;uint64_t step;char n[40];
 halyard_checkpoint_options o={sizeof o};o.interval_steps=4;
 if(halyard_init_resilient(NULL)||halyard_rank(&rank)||halyard_incarnation(&inc)||halyard_checkpoint_create(HALYARD_WORLD,&o,&cp)||halyard_checkpoint_add(cp,"t",&t,8))return 1;
 while(halyard_checkpoint_loop(cp,&st,&step))for(;step<12&&!st;step++){ if((st=halyard_checkpoint_step(cp,step)))break;
  sprintf(n,"snap-%d",(int)step); if(!rank)fclose(fopen(n,"w")); if((st=halyard_barrier(HALYARD_WORLD)))break;
  FILE*f=fopen(n,"r+");fseek(f,rank*8,SEEK_SET);fwrite(&step,8,1,f);fclose(f); if((st=halyard_barrier(HALYARD_WORLD)))break;
  if(step==10&&!inc&&!halyard_checkpoint_wait(cp)&&!rank)raise(9);}
 if(st)return 1; if(*v[1]=='a'){halyard_barrier(HALYARD_WORLD);if(rank==1)halyard_abort(0);halyard_barrier(HALYARD_WORLD);} return *v[1]=='f'?halyard_finalize():0;}
END
cc n.c -o n $(pkg-config --cflags --libs halyard) || exit 2
control && way=finalize || way=${1:-none}
run -n 3 --restarts 1 -- ./n $way; status=$?
for step in $(seq 0 11); do [ "$(echo $(od -An -td8 snap-$step))" = "$step $step $step" ] || exit 2; done
[ $status = 0 ] || { echo "BUG: every file is right, but the status is $status"; exit 1; }
