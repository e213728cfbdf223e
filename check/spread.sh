#!/bin/bash
# Starts one machine's part of a cooperative, for "check -watch" through real power losses.
#
#   spread.sh KEYROUTE DIR LOGS PLACE MACHINE...
#
# Every machine gets the same list of names or addresses, and its own place in it, from 0. Machine 0 runs four gateways,
# in DIR/g0 to DIR/g3, whose S3 key and secret are "checker". Each of the others runs three hosts in three homes.
# Run it again after a power loss.
set -eu
keyroute=$1 dir=$2 logs=$3 place=$4
shift 4
machines=("$@") peers='' homes='' nodes='' own=()
hosts=$((3 * ($# - 1)))

for ((i = 0; i < hosts; i++)); do
	peers+=",\"${machines[1 + i / 3]}:$((7500 + i))\"" homes+=",\"h$i\""
done

# node NAME PLACE PORT FIELDS SETTINGS
node() {
	local skip=true
	if [ "$2" = "$place" ]; then skip=false own+=("$1"); fi
	nodes+=",{\"name\": \"$1\", \"skip\": $skip, $4, \"config\": {\"listen\": \":$3\", \"peers\": [${peers#,}] $5}}"
}
for ((i = 0; i < hosts; i++)); do
	node "l$i" $((1 + i / 3)) $((7500 + i)) "\"member\": \"keeper$((i % 3))\", \"home\": \"h$i\", \"capacity_gb\": 300" ''
done
for i in 0 1 2 3; do
	node "g$i" 0 $((7600 + i)) '"member": "user", "s3_keys": [{"id": "checker", "secret": "checker"}]' ", \"s3\": \"127.0.0.1:$((7700 + i))\""
done

mkdir -p "$dir" "$logs"
if [ ! -e "$dir/${own[0]}" ]; then
	members='{"name": "user"}, {"name": "keeper0"}, {"name": "keeper1"}, {"name": "keeper2"}'
	echo "{\"seed\": \"checker\", \"threshold\": 3, \"members\": [$members], \"homes\": [${homes#,}], \"nodes\": [${nodes#,}]}" >"$dir/plan.json"
	"$keyroute" provision "$dir/plan.json" --out "$dir"
fi
for name in "${own[@]}"; do
	KEYROUTE_DIR=$dir/$name "$keyroute" run >>"$logs/$name.log" 2>&1 </dev/null &
	echo "$name is process $!"
done
