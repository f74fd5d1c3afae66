#!/bin/bash
# Shows that `keelhaul chaos` catches each bug planted by a patch here, in a copy of the source.
# Usage: benchmarks/planted-bugs/run.sh [PATCH...]
set -u
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
python=${PYTHON:-$root/.venv/bin/python}
[ $# -gt 0 ] || set -- "$here"/*.patch
missed=0
for patch in "$@"; do
  copy=$(mktemp -d)
  cp -r "$root/src" "$copy/src"
  patch --silent --fuzz 0 -p1 -d "$copy" < "$patch" || exit 2
  read -ra options < <(sed -n 's/^Run: //p' "$patch")
  expected=$(sed -n 's/^Caught by: //p' "$patch")
  PYTHONPATH=$copy/src "$python" -m keelhaul chaos --seed 1 --out "$copy/run" "${options[@]}" \
    > "$copy/output" 2>&1
  broken=$(sed -n 's/^BROKEN \(.*\), \(.*\) times/\1 (\2)/p' "$copy/output" | paste -sd' ')
  silent=$(for check in $expected; do [[ $broken == *"$check "* ]] || echo "$check"; done)
  # A patch that merely stops the nodes from working breaks every check, and shows nothing.
  if [[ -z $silent && $broken != *did_work* ]]; then
    echo "caught $(basename "$patch" .patch): $broken"
  else
    echo "MISSED $(basename "$patch" .patch): $broken"
    tail -n 30 "$copy/output"
    missed=1
  fi
  rm -rf "$copy"
done
exit $missed
