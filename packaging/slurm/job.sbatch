#!/bin/bash
# A Halyard job that carries on when nodes fail, and resumes from its checkpoints when it is requeued.
#
#   sbatch --nodes=18 --cpus-per-task=4 job.sbatch halyard-seismic --checkpoint-dir checkpoints
#
# The arguments are the program, which must resume from its own checkpoint directory. Submit it from a folder that all
# nodes share. docs/schedulers.md explains it.
#
#SBATCH --job-name=halyard
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@60
set -u
spares=${SPARES:-1}                                  # nodes that stand by
ranks_per_node=${RANKS_PER_NODE:-${SLURM_CPUS_PER_TASK:-1}}
restarts=${RESTARTS:-$((8 * ranks_per_node))}        # in a row, with no new checkpoint
requeues=${REQUEUES:-5}
hosts=$((SLURM_JOB_NUM_NODES - spares))
[ "$hosts" -ge 1 ] || { echo "SPARES=$spares leaves none of the $SLURM_JOB_NUM_NODES nodes for the job"; exit 1; }
[ "$hosts" -gt 1 ] || [ "$spares" = 0 ] || echo "a job on one node cannot use spares, so the other nodes stay idle"

export HALYARD_SECRET=${HALYARD_SECRET:-$(head -c 24 /dev/urandom | base64)}
export SRUN_CPUS_PER_TASK=${SLURM_CPUS_PER_TASK:-1}  # since Slurm 22.05, srun does not inherit it

requeue() {
  if [ "${SLURM_RESTART_COUNT:-0}" -lt "$requeues" ]; then
    echo "$1; requeueing"
    # The last task of an array has the id of the whole array.
    scontrol requeue "${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}"
  else
    echo "$1, and the job has been requeued $requeues times already"
  fi
  exit 1
}
trap 'requeue "the time limit is near"' USR1

# srun reports a failure if any node was lost, even when the job finished without it, and a drained launcher exits with 0
# though the job may fail later. So a launcher whose event log says that the job has succeeded leaves a file.
# Slurm signals only the task itself, so that passes a notice on.
# With --hosts 1 each task would be a job of its own, so the others stay idle.
export JOB_SUCCEEDED=$PWD/.halyard-$SLURM_JOB_ID JOB_HOSTS=$hosts
rm -f "$JOB_SUCCEEDED"
trap 'rm -f "$JOB_SUCCEEDED"' EXIT
task='[ "$JOB_HOSTS" -gt 1 ] || [ "$SLURM_PROCID" = 0 ] || exit 0
      events=$(mktemp) || exit
      exec 3<&0
      halyard run --event-log "$events" "$@" <&3 3<&- &
      trap "kill -TERM $!; again=1" TERM
      while again=; wait $!; status=$?; [ "$again" ]; do :; done
      grep -q "^[0-9.]* succeeded$" "$events" && touch "$JOB_SUCCEEDED"
      rm -f "$events"; exit $status'
# srun runs in the background, because bash takes a trap only between commands. Without --export it would do as sbatch
# was told, and might pass on none of the variables above.
srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --mpi=none sh -c "$task" task \
  -n $((hosts * ranks_per_node)) --hosts $hosts --restarts "$restarts" -- "$@" &
wait

[ -e "$JOB_SUCCEEDED" ] || requeue "the job has failed"
