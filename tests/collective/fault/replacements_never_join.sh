# Usage: replacements_never_join.sh HALYARD RANKS RESTARTS PROGRAM...
#
# Runs a job that replaces ranks, but in which every replacement exits before it calls halyard_init. The launcher does
# not give such a rank up, so only the survivors' own deadline can end their wait.
halyard=$1 ranks=$2 restarts=$3
shift 3
started=$(mktemp -d) || exit 1
trap 'rm -r "$started"' EXIT
"$halyard" run -n "$ranks" --restarts "$restarts" -- \
  sh -c 'mkdir "$0/$HALYARD_RANK" 2>/dev/null && exec "$@"' "$started" "$@"
