"""A job with a range and no guests, whose state cannot be cut anew, resumes a shared directory and is drained in its set-up.

In the control, the drain comes after the first save.
"""
from common import RIGID_PROGRAM, judge

SCRIPT = r'''
export RIGID=1 DIR=1; words=(-n 4 --hosts 4 --min-hosts 2 --max-guests 0 --restarts 2 --input /dev/null -- $py p.py)
for i in 0 1 2 3; do STEPS=50 host $i "${words[@]}"; done; for i in 0 1 2 3; do finish $i || { cat log0; exit 2; }; done; rm log*
for i in 0 1 2 3; do HOLD=1 STEPS=200 host $i "${words[@]}"; done
await '[ $(cat log* | grep -c set-up) = 4 ]'
control && { touch go; await 'grep -q "step 100" log0'; }
(sleep 1; touch go) & timeout 40 halyard drain 3; echo "drain $?"; for _ in $(seq 120); do kill -0 ${pid[0]} 2>/dev/null || break; sleep .1; done
finish 0; status=$?
grep -v '^step\|^  ' log0 | cut -c1-250; echo "status $status"; [ $status = 0 ]
'''  # noqa: E501

judge(RIGID_PROGRAM + SCRIPT, "a drain in the set-up ended the job")
