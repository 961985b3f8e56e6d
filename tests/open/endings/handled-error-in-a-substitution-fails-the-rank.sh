#!/bin/bash
# A script asks its program something in a command substitution, and handles the error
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
cat >solve.c <<'END'
#include <halyard.h>
#include <stdio.h>
int main(int c,char**v){ if(c>1)return 1; if(halyard_init(NULL))return 1; puts("solved"); return halyard_finalize();}
END
cc solve.c -o solve $(pkg-config --cflags --libs halyard) || exit 2
control && ask='./solve --last-step' || ask='last=$(./solve --last-step)'
run -n 2 -- bash -c "$ask || last=0; ./solve"; status=$?
echo "status $status"; [ $status = 0 ]
