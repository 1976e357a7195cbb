#!/usr/bin/env bash
# The single-machine scenarios of docs/performance.md: campaign.sh STEP DIRECTORY [ARGUMENTS...]
#
#   prepare [market options]  Generate a market and enroll it.
#   sweep RATE...             30 s at each rate, in quotes an hour.
#   steady RATE SECONDS       One long period, and a sample against the ground truth.
#   faults RATE               Other shares of faulty sellers, a flood, and the death of two servers.
#
# Each step starts the cluster in DIRECTORY and stops it again. CLUSTER_OPTIONS go to `cluster up`.
set -euo pipefail
step=$1 directory=$2
shift 2
export OPENBLAS_NUM_THREADS=1

run_load() {
    python -m benchmarks.load --market "$directory/market" --state "$directory/state" "$@"
}

if [[ $step == prepare ]]; then
    lattice market generate --output "$directory/market" --sellers 400 --buyers 60 \
        --min-rows 20000 --max-rows 2000000 "$@" >/dev/null
fi
trap 'lattice cluster down --state "$directory/state" >/dev/null' EXIT
SECONDS=0
# shellcheck disable=SC2086
lattice cluster up --market "$directory/market" --state "$directory/state" \
    ${CLUSTER_OPTIONS:-} >/dev/null
echo "{\"cluster_up_seconds\": $SECONDS}"

case $step in
    sweep) run_load --seconds 30 --rate "$@" ;;
    steady) run_load --rate "$1" --seconds "$2" --truth-samples 32 ;;
    faults)
        run_load --seconds 25 --rate "$1" --faulty-share 0
        run_load --seconds 25 --rate "$1" --faulty-share 0.25
        run_load --seconds 25 --rate "$1" "$1" "$1" "$1" --events none flood exchange leader
        ;;
esac
