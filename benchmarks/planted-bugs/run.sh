#!/bin/bash
# Shows that `keelhaul chaos` catches each bug planted by a patch here, in a copy of the source.
# Usage: benchmarks/planted-bugs/run.sh [PATCH...]
set -u
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
[ $# -gt 0 ] || set -- "$here"/*.patch
missed=0
for patch in "$@"; do
  copy=$(mktemp -d)
  cp -r "$root/src" "$copy/src"
  patch --silent -p1 -d "$copy" < "$patch" || exit 2
  read -ra options < <(sed -n 's/^Run: //p' "$patch")
  expected=$(sed -n 's/^Caught by: //p' "$patch")
  broken=$(
    PYTHONPATH=$copy/src "$root/.venv/bin/python" -m keelhaul chaos \
      --seed 1 --out "$copy/run" "${options[@]}" 2>/dev/null |
      sed -n 's/^BROKEN \(.*\), \(.*\) times/\1 (\2)/p' | paste -sd' '
  )
  if [[ $broken == *"$expected "* ]]; then verdict=caught; else verdict=MISSED missed=1; fi
  echo "$verdict $(basename "$patch" .patch): $broken"
  rm -rf "$copy"
done
exit $missed
