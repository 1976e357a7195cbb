#!/usr/bin/env bash
# The single-machine scenarios of docs/measurements/performance.md: campaign.sh STEP DIRECTORY [ARGUMENTS...]
#
#   prepare [market options]  Enroll DIRECTORY/market, which market.py generates if it is missing.
#   periods [driver options]  Any periods.
#   steady RATE SECONDS       One long period, and a sample against the ground truth.
#   sweep RATE...             30 s at each rate, in quotes an hour.
#   faults RATE               60 s each: no event, a flood, and the death of a node and the leader.
#   soak RATE                 Six periods of 5 minutes. Prepare it with ENROLL_OPTIONS=--soak.
#
# DISCARD_TABLES=1 empties the enrolled sellers' files, which only the ground truth needs.
# Each step starts the cluster in DIRECTORY and stops it again.
# ENROLL_OPTIONS go to enroll.py, and LOAD_OPTIONS to the driver. The measured release, with its
# SDK, is the one whose `python` and `lattice` are on the PATH.
set -euo pipefail
step=$1 directory=$2
shift 2
export OPENBLAS_NUM_THREADS=1
paths=(--market "$directory/market" --state "$directory/state")

run_load() {
    # shellcheck disable=SC2086
    python -m benchmarks.load "${paths[@]}" "$@" ${LOAD_OPTIONS:-}
}

trap 'lattice cluster down --state "$directory/state" >/dev/null' EXIT
if [[ $step == prepare ]]; then
    [[ -e $directory/market/reference.npz ]] ||
        python -m benchmarks.load.market --output "$directory/market" "$@"
    echo "{\"generation_seconds\": $SECONDS}"
    # shellcheck disable=SC2086
    python -m benchmarks.load.enroll "${paths[@]}" ${ENROLL_OPTIONS:-}
    [[ -z ${DISCARD_TABLES:-} ]] || truncate --size 0 "$directory"/market/sellers/*.npz
    exit
fi
lattice cluster up "${paths[@]}" --no-wait-for-pilots >/dev/null
echo "{\"restart_seconds\": $SECONDS}"

warm_up_rate=150000
case $step in
    # The driver exits only after its unfinished calls, which stopping the cluster ends.
    periods) sed -u '/^{"violations"/q' < <(run_load "$@") ;;
    steady) run_load --rate $warm_up_rate "$1" --seconds 20 "$2" --processes 5 --truth-samples 32 ;;
    sweep) run_load --rate $warm_up_rate "$@" --seconds 20 30 --processes 9 ;;
    faults)
        run_load --rate $warm_up_rate "$1" "$1" "$1" "$1" --seconds 20 60 \
            --events none none flood exchange leader --processes 2
        ;;
    soak) run_load --rate "$1" "$1" "$1" "$1" "$1" "$1" --seconds 300 ;;
esac
