# One lab report in a few lines. Shares are per cent on time, and pairs are p50/p99 in ms.
def pct: . * 100000 | round / 1000;
def two: . * 100 | round / 100;
def pair: "\(.p50_ms | round)/\(.p99_ms | round)";
def shown: ["browse", "open-album", "check-file", "list-album", "watch-clip", "restore", "open-original", "add-photo", "add-file", "edit-file", "add-original", "back-up"];
"\(.workload) seed \(.seed) n \(.requests) on time \(.on_time | pct) bytes \(.on_time_bytes | pct) 10s \(.worst_10s.on_time | pct)@\(.worst_10s.from_s)"
+ " home \(.worst_home.on_time | pct) \(.misses | tojson | gsub("\""; ""))"
+ " up \(.uplink.per_object_byte | two) \(.uplink.by_class // {} | map_values(. / 1e6 | round) | tojson | gsub("\""; ""))"
+ " laptop \(.roles.laptop | "\(.peak_rss_median_mb | round)MB \(.cpu_mean * 100 | two)%") gateway \(.roles.gateway.peak_rss_median_mb | round)MB"
+ " disk \(.lab.disk_busy_mean // 0 | two) busy \(.lab.machine_busy_worst_30s | two)"
+ (if .valid then " valid" else " INVALID \(.invalid | join(";")[:110])" end)
+ (if .violations == [] then "" else " VIOLATIONS \(.violation_counts)" end),
([.streams | length as $n | .[] | select($n < 9 or (.name | IN(shown[])))
  | "\(.name) \(pair)" + (if .on_time < 1 then " -\(.requests * (1 - .on_time) | round)of\(.requests)" else "" end)] | join("; "))
, (.jobs // empty | map("\(.name) \(.finished) \(.p50_ms // . | tojson | .[:150])") | join("; "))
