#!/bin/bash
# A Halyard job that carries on when nodes fail, and resumes from its checkpoints when it is requeued.
#
#   sbatch --nodes=18 --cpus-per-task=4 job.sbatch halyard-seismic --checkpoint-dir checkpoints
#
# The arguments are the program, which must resume from its own checkpoint directory. Submit it from a folder that all
# nodes share. docs/slurm.md explains each line.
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
restarts=${RESTARTS:-$((8 * ranks_per_node))}        # replacements that each node may start
requeues=${REQUEUES:-5}
hosts=$((SLURM_JOB_NUM_NODES - spares))

export HALYARD_SECRET=${HALYARD_SECRET:-$(head -c 24 /dev/urandom | base64)}
export SRUN_CPUS_PER_TASK=${SLURM_CPUS_PER_TASK:-1}  # since Slurm 22.05, srun does not inherit it

requeue() {
  if [ "${SLURM_RESTART_COUNT:-0}" -lt "$requeues" ]; then
    echo "$1; requeueing"
    scontrol requeue "$SLURM_JOB_ID"
  else
    echo "$1, and the job has been requeued $requeues times already"
  fi
  exit 1
}
trap 'requeue "the time limit is near"' USR1

# srun reports a failure if any node was lost, even when the job finished without it, and a drained launcher exits with 0
# though the job may fail later. So each launcher that ends well leaves a file, and a majority decides.
# srun runs in the background, because bash takes a trap only between commands.
ended_well=.halyard-$SLURM_JOB_ID
rm -rf "$ended_well" && mkdir "$ended_well"
trap 'rm -rf "$ended_well"' EXIT
srun --no-kill --kill-on-bad-exit=0 --wait=0 --mpi=none sh -c '"$@" && touch "$0/$SLURM_PROCID"' "$ended_well" \
  halyard run -n $((hosts * ranks_per_node)) --hosts $hosts --restarts "$restarts" -- "$@" &
wait

[ "$(find "$ended_well" -type f | wc -l)" -gt $((hosts / 2)) ] || requeue "the job has failed"
