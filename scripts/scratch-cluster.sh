# For scripts to source: sets `understudy` and `scratch`, and gives the local cluster a home there.
# At exit it kills the process in `load`, takes the cluster down, and removes the folder.

understudy=${UNDERSTUDY:-${CARGO_TARGET_DIR:-$(dirname "$0")/../target}/release/understudy}
scratch=$(mktemp -d)
export UNDERSTUDY_HOME=$scratch/cluster
load=

clean_up() {
    [ -z "$load" ] || kill -KILL "$load" 2>/dev/null || true
    "$understudy" dev down
    rm -rf "$scratch"
}
trap clean_up EXIT

# field SERVICE NAME
field() { "$understudy" status "$1" --json | python3 -c "import json, sys; print(json.load(sys.stdin)['$2'])"; }
