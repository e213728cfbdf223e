package node

import (
	"regexp"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"keyroute.example/keyroute/mesh/pace"
)

func (n *Node) registerMetrics() {
	n.Metrics.MustRegister(
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{
			Matcher: regexp.MustCompile("^/gc/heap/live:"),
		})),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(n.collectMesh),
	)
}

// collectMesh publishes the mesh's counters, so that the public mesh package needs no metrics library.
func (n *Node) collectMesh(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("keyroute_"+name, help, nil, labels),
			kind, float64(value))
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	for class := range pace.Class(pace.Classes) {
		emit(counter, "uplink_bytes_total", "Bytes sent to the uplink, headers included.",
			n.Mesh.Pacer().Sent(class), prometheus.Labels{"class": class.String()})
	}
	stats := n.Mesh.Stats()
	for reason, count := range stats.Dropped {
		emit(counter, "mesh_dropped_total", "Packets dropped.", count, prometheus.Labels{"reason": reason})
	}
	for _, tree := range stats.Trees {
		emit(gauge, "mesh_root_info", "The root of each tree.", 1, prometheus.Labels{
			"tree": strconv.Itoa(tree.Tree), "root": tree.Root.String(),
		})
	}
	emit(gauge, "mesh_links", "Standing neighbours.", uint64(stats.Links), nil)
	emit(gauge, "mesh_sessions", "Open sessions.", uint64(stats.Sessions), nil)
	emit(counter, "mesh_coordinate_changes_total", "Changes of this node's place in a tree.",
		stats.CoordinateChanges, nil)
	emit(counter, "mesh_forwarded_total", "Packets routed for others.", stats.Forwarded, nil)
	emit(counter, "mesh_expelled_total", "Neighbours unlinked because routes through them lost packets.",
		stats.Expelled, nil)
	emit(counter, "mesh_relayed_bytes_total", "Bytes relayed for others.", stats.RelayedBytes, nil)
	emit(counter, "mesh_sprayed_holes_total", "Holes made through this node's symmetric NAT.", stats.SprayedHoles, nil)
	emit(counter, "mesh_sprayed_packets_total", "Packets sprayed to make holes.", stats.SprayedPackets, nil)
	emit(counter, "mesh_stranger_bytes_total", "Bytes sent to or for unadmitted nodes.", stats.StrangerBytes, nil)
}
