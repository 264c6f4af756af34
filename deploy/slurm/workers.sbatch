#!/usr/bin/env bash
# Adds one worker per allocated node to a running cluster:
#
#     sbatch --nodes=100 --time=04:00:00 deploy/slurm/workers.sbatch /shared/shunter/cluster.toml
#
# The workers leave when the cluster has had no job for two minutes. At the time limit or at
# preemption, SIGTERM makes them commit their open nodes. A failed node does not stop the others.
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

# The cache has to be on each node's local disk.
exec srun --no-kill --kill-on-bad-exit=0 --wait=0 --whole --cpu-bind=none \
    shunter worker --cluster "$cluster_file" \
    --cache-dir "${SHUNTER_CACHE_DIR:-/tmp/shunter-$SLURM_JOB_ID}" \
    --listen 0.0.0.0:0 --exit-when-idle 120
