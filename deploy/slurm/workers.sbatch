#!/usr/bin/env bash
# Adds one worker per allocated node to a running cluster:
#
#     sbatch --array=1-100 --time=04:00:00 deploy/slurm/workers.sbatch /shared/shunter/cluster.toml
#
# The workers leave when the cluster has had no job for two minutes. At the time limit or at
# preemption, SIGTERM makes them commit their open nodes.
#
# In a job array, a failed node stops no other, and its job is requeued. With --nodes=100 instead, the
# loss of the first node ends all workers, and the allocation stays idle until it is cancelled.
#
#SBATCH --job-name=shunter-workers
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --signal=TERM@30
set -euo pipefail

cluster_file=${1:?usage: sbatch workers.sbatch CLUSTER_TOML}

# Runs on each node. The cache has to be on its local disk: SHUNTER_CACHE_DIR, which is kept, or
# else a temporary directory.
run_worker() {
    cache_directory=${SHUNTER_CACHE_DIR:-}
    if [ -z "$cache_directory" ]; then
        cache_directory=$(mktemp -d -t "shunter-$SLURM_JOB_ID-XXXXXX") || return
        trap 'rm -rf "$cache_directory"' EXIT
    fi
    shunter worker --cluster "$1" --cache-dir "$cache_directory" \
        --listen 0.0.0.0:0 --exit-when-idle 120 --wait-for-leader &
    worker_pid=$!
    trap 'kill -TERM "$worker_pid" 2>/dev/null' INT TERM
    # A `wait` that a signal interrupts just as the worker exits loses the exit code.
    while kill -0 "$worker_pid" 2>/dev/null; do sleep 0.2; done
    wait "$worker_pid"
}

exec srun --no-kill --kill-on-bad-exit=0 --wait=0 --whole --cpu-bind=none \
    bash -c "$(declare -f run_worker); run_worker \"\$1\"" shunter-worker "$cluster_file"
