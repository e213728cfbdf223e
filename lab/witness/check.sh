#!/bin/bash
# Plays one part of the whole check. Most take five to ten minutes on four cores; give parts 4 and 12 eight.
#
#   check.sh BIN OUT PART SEED
#
# BIN holds keyroute and keyroute-lab, and the earlier releases as keyroute-0.1 and keyroute-0.2. PART is 0 to 20.
# An odd seed shortens the timers, so that garbage is collected and copies are repaired during the run.
# Deleted objects are kept for 30 generations, so only part 20 lasts until they are collected. It takes half an hour.
set -eu
bin=$(realpath "$1") out=$2/part$3-seed$4 part=$3 seed=$4 here=$(dirname "$0") timers=()
if ((seed % 2 || part == 20)); then
	timers=(--set timers.generation=30s --set timers.collect_grace=30s --set timers.repair_wait=60s --set timers.reconcile=30s)
fi

witness() { "$bin/keyroute-lab" witness "$@" --keyroute "$bin/keyroute" --seed "$seed" --out "$out"; }
small() { witness "$here/small.json" --length 30s "${timers[@]}" "$@"; }
town() { witness "$here/town.json" --length 30s "${timers[@]}" "$@"; }

case $part in
0) small --scenes bedtime,storm,empty-disk,old-disk,full-disk,copies-asleep ;;
1) small --scenes buckets,album,power-cut,attack,one-home,dark-home ;;
2) small --scenes sick-disk,stalled-disk,dead-disk,read-only-disk,garbled-disk ;;
3) small --scenes spares,flaky-disk,tangle,bad-night ;;
4) town --scenes night,bad-night ;;
5) town --scale 0.4 --scenes tangle,bad-night,buckets ;;
6) small --from "$bin/keyroute-0.1" --scenes upgrade,buckets,old-disk,spares,power-cut ;;
7) small --from "$bin/keyroute-0.2" --scenes upgrade,album,empty-disk,night ;;
8) witness access --hot 150 ;;
9) witness access --hot 100 --length 12s --from "$bin/keyroute-0.1" ;;
10) witness access --hot 100 --length 12s --from "$bin/keyroute-0.2" ;;
11) witness growth ;;
12) town --scenes long-night ;;
13) town --scale 0.4 --scenes long-night ;;
14) small --scenes sound-disk,stalled-buckets,dead-buckets ;;
15) witness story quota ;;
16) witness story brim ;;
17) witness story expel ;;
18) witness story retire ;;
19) witness story resume ;;
20) small --length 3m --scenes bedtime,buckets,album,empty-disk,spares,copies-asleep,storm,old-disk,tangle,power-cut ;;
*) echo "there is no part $part" >&2 && exit 2 ;;
esac
