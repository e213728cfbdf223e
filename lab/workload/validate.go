package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"keyroute.example/keyroute/lab/hostile"
)

// Limits of a workload. They keep a plan within a few gigabytes of memory.
const (
	minHomes    = 3 // three copies need three homes
	maxDevices  = 60_000
	maxObjects  = 20_000_000
	maxRequests = 20_000_000
	maxSeconds  = 7 * 24 * 3600
	maxDays     = 1000
	maxSize     = 1 << 40
	maxPut      = 5 << 30 // S3's limits follow
	minPart     = 5 << 20
	maxParts    = 10_000
)

// problems gathers everything that is wrong, so that one attempt shows it all.
type problems []error

func (p *problems) need(ok bool, path, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf("%s: %s", path, fmt.Sprintf(format, args...)))
	}
}

func (p *problems) between(path string, value, low, high float64) {
	p.need(value >= low && value <= high, path, "is %.12g, but must be from %.12g to %.12g", value, low, high)
}

func (p *problems) span(path string, s Span, low, high float64) {
	p.need(low <= s.Min && s.Min <= s.Max && s.Max <= high, path, "must be from %.12g to %.12g, the lower value first", low, high)
}

func (p *problems) oneOf(path, value string, choices ...string) {
	p.need(slices.Contains(choices, value), path, "is %q, but must be one of: %s", value, strings.Join(choices, ", "))
}

// name checks that name is new and returns names with it added.
func (p *problems) name(path, name string, names []string) []string {
	p.need(name != "", path, "must not be empty")
	p.need(!slices.Contains(names, name), path, "%q is taken", name)
	return append(names, name)
}

// Validate reports every value that is out of range, contradicts another or names nothing.
func (w *Workload) Validate() error {
	var p problems
	p.need(w.Schema == 1, "schema", "is %d, but this lab reads version 1", w.Schema)
	p.name("name", w.Name, nil)
	p.between("time.warmup_s", float64(w.Time.Warmup), 0, maxSeconds)
	p.between("time.duration_s", float64(w.Time.Duration), 0.1, maxSeconds)
	p.between("time.drain_s", float64(w.Time.Drain), 0, maxSeconds)
	p.between("time.compression", w.Time.Compression, 1, 1e6)
	p.between("deadline.read.base_s", float64(w.Deadline.Read.Base), 0, maxSeconds)
	p.between("deadline.read.mbit", w.Deadline.Read.Mbit, 0.001, 1e6)
	p.between("deadline.write.base_s", float64(w.Deadline.Write.Base), 0, maxSeconds)
	p.between("deadline.write.mbit", w.Deadline.Write.Mbit, 0.001, 1e6)
	p.between("limits.cache_mb", w.Limits.CacheMB, 0, 1e6)
	p.between("limits.repair_by_s", float64(w.Limits.RepairBy), 0, maxSeconds)
	p.between("limits.spare", w.Limits.SpareShare(), 0, 100)
	homes, gateways := w.checkDevices(&p)
	w.checkNetwork(&p)
	datasets := w.checkDatasets(&p, gateways)
	var streams []string
	var requests float64
	for i, s := range w.Streams {
		at := fmt.Sprintf("streams[%d].", i)
		streams = p.name(at+"name", s.Name, streams)
		w.checkSenders(&p, at, s.Dataset, s.From, datasets, gateways)
		w.checkStream(&p, at, s)
		from, to := w.window(s)
		requests += s.RPS * float64(to-from)
	}
	p.need(len(streams) > 0, "streams", "must not be empty")
	p.need(requests <= maxRequests, "streams", "make %.0f requests; the limit is %d", requests, maxRequests)
	w.checkJobs(&p, datasets, gateways)
	w.checkFaults(&p, homes)
	return errors.Join(p...)
}

func (w *Workload) checkDevices(p *problems) (homes, gateways []string) {
	var homeCount, devices float64
	for i, g := range w.Homes {
		at := fmt.Sprintf("homes[%d].", i)
		homes = p.name(at+"name", g.Name, homes)
		p.need(g.Name != InOwn && g.Name != InHost, at+"name", "%q is reserved for gateways' \"in\"", g.Name)
		p.between(at+"count", float64(g.Count), 1, maxDevices)
		p.between(at+"laptops", float64(g.Laptops), 1, 200)
		p.between(at+"disk_gb", g.DiskGB, 0.001, 1e6)
		homeCount += float64(g.Count)
		devices += float64(g.Count) * float64(g.Laptops)
	}
	p.need(homeCount >= minHomes, "homes", "there are %.0f, but three copies need at least %d", homeCount, minHomes)
	for i, g := range w.Gateways {
		at := fmt.Sprintf("gateways[%d].", i)
		gateways = p.name(at+"name", g.Name, gateways)
		p.between(at+"count", float64(g.Count), 1, maxDevices)
		p.oneOf(at+"in", g.In, append([]string{InOwn, InHost}, homes...)...)
		p.between(at+"lend_mb", g.LendMB, 0, 1e6)
		g.check(p, at)
		devices += float64(g.Count)
	}
	p.need(len(gateways) > 0, "gateways", "must not be empty")
	p.need(devices <= maxDevices, "homes", "with the gateways there are %.0f devices; the limit is %d", devices, maxDevices)
	return homes, gateways
}

func (g GatewayGroup) check(p *problems, at string) {
	p.between(at+"busy", float64(g.Busy), 0, 1000)
	own := func(name string, given bool) bool {
		p.need(!given || g.In == InOwn, at+name, "only goes with \"in\": %q", InOwn)
		return given
	}
	if own("up_mbit", g.UpMbit != Span{}) {
		p.span(at+"up_mbit", g.UpMbit, 0.01, 1e5)
	}
	if own("down_mbit", g.DownMbit != Span{}) {
		p.span(at+"down_mbit", g.DownMbit, 0.01, 1e5)
	}
	if own("access_rtt_ms", g.AccessRTT != Span{}) {
		p.span(at+"access_rtt_ms", g.AccessRTT, 0, 1e4)
	}
	if own("nat", g.NAT != "") {
		p.need(slices.Contains(natKinds, g.NAT), at+"nat", "is %q, but must be one of %v", g.NAT, natKinds)
	}
}

// checkSenders checks the data set and the gateway groups of a stream or a job.
func (w *Workload) checkSenders(p *problems, at, dataset string, from Names, datasets, gateways []string) {
	p.oneOf(at+"dataset", dataset, datasets...)
	for _, group := range from {
		p.oneOf(at+"from", group, gateways...)
	}
	i := w.dataset(dataset)
	if i < 0 || w.Datasets[i].Buckets != Private {
		return
	}
	for _, group := range gateways {
		p.need(!from.allows(group) || w.Datasets[i].From.allows(group), at+"from", "must leave out %q, which has no bucket in %q", group, dataset)
	}
}

func (w *Workload) checkWindow(p *problems, at string, window []Seconds) {
	ok := len(window) == 2 && -w.Time.Warmup <= window[0] && window[0] < window[1] && window[1] <= w.Time.Duration
	p.need(ok, at+"window", "must be [from, to], between %g and %g", 0-w.Time.Warmup, w.Time.Duration)
}

func (w *Workload) checkNetwork(p *problems) {
	n := w.Network
	var sum float64
	for _, kind := range slices.Sorted(maps.Keys(n.NAT)) {
		p.need(slices.Contains(natKinds, kind), "network.nat."+string(kind), "unknown field; the fields here are %v", natKinds)
		p.between("network.nat."+string(kind), n.NAT[kind], 0, 1)
		sum += n.NAT[kind]
	}
	p.need(math.Abs(sum-1) < 0.011, "network.nat", "the shares add up to %.3g, not 1", sum)
	p.need(n.NAT[Forwarded] > 0, "network.nat.forwarded", "must be above 0: every device starts with a forwarded peer")
	span := func(name string, s Span, low, high float64) { p.span("network."+name, s, low, high) }
	p.between("network.ipv6", n.IPv6, 0, 1)
	p.between("network.port_mapping", n.PortMapping, 0, 1)
	p.need(n.IPv6 == 0 || n.MTU.Min >= 1280, "network.mtu", "must be at least 1280 for IPv6")
	span("nat_timeout_s", n.NATTimeout, 0.1, maxSeconds)
	span("up_mbit", n.UpMbit, 0.01, 1e5)
	span("down_mbit", n.DownMbit, 0.01, 1e5)
	span("access_rtt_ms", n.AccessRTT, 0, 1e4)
	span("jitter_ms", n.Jitter, 0, 1e4)
	span("loss_pct", n.LossPct, 0, 100)
	span("buffer_ms", n.Buffer, 1, 6e4)
	span("mtu", n.MTU, 576, 65535)
	span("known_peers", n.KnownPeers, 1, 1000)
	span("clock_skew_s", n.ClockSkew, 0, 1e9)
}

func (w *Workload) checkDatasets(p *problems, gateways []string) (names []string) {
	var objects float64
	for i, d := range w.Datasets {
		at := fmt.Sprintf("datasets[%d].", i)
		names = p.name(at+"name", d.Name, names)
		if d.Buckets != Private {
			p.between(at+"buckets", float64(d.Buckets), 1, 100_000)
		}
		p.between(at+"objects", float64(d.Objects), 0, maxObjects)
		p.between(at+"planted", float64(d.Planted), 0, maxObjects)
		for _, group := range d.From {
			p.oneOf(at+"from", group, gateways...)
		}
		s := d.Size
		p.need(0 <= s.Min && s.Min <= s.Median && s.Median <= s.Max && s.Max <= maxSize, at+"size", "needs 0 <= min <= median <= max <= 1 TiB")
		p.between(at+"size.sigma", s.Sigma, 0, 10)
		objects += float64(d.Objects)
	}
	p.need(objects <= maxObjects, "datasets", "hold %.0f objects; the limit is %d", objects, maxObjects)
	return names
}

func (w *Workload) checkStream(p *problems, at string, s Stream) {
	p.oneOf(at+"op", string(s.Op), "put", "get", "range", "head", "delete", "list", "multipart")
	p.between(at+"rps", s.RPS, 0, 1e6)
	p.between(at+"burst", float64(s.Burst), 0, 10_000)
	p.between(at+"senders", float64(s.Senders), 0, float64(w.gatewaysIn(s.From)))
	option := func(name string, value float64, op Op, low, high float64) {
		if s.Op == op {
			p.between(at+name, value, low, high)
		} else {
			p.need(value == 0, at+name, "only goes with op %q", op)
		}
	}
	option("range_bytes", float64(s.RangeBytes), Range, 1, maxSize)
	option("max_keys", float64(s.MaxKeys), List, 1, 1000)
	option("part_bytes", float64(s.PartBytes), Multipart, minPart, maxPut)
	option("parts_in_flight", float64(s.PartsInFlight), Multipart, 1, 1000)
	if s.Play != nil {
		p.need(s.Op == Range, at+"play", "only goes with op %q", Range)
		p.between(at+"play.mbit", s.Play.Mbit, 0.001, 1e5)
		p.between(at+"play.spread_s", float64(s.Play.Spread), 0, maxSeconds)
	}
	if s.Window != nil {
		w.checkWindow(p, at, s.Window)
	}
	k := s.Keys
	if s.Op == List {
		p.need(k.Pick == "" || k.Pick == PickUniform, at+"keys.pick", "a list reads a random bucket, so this can only be %q", PickUniform)
	} else {
		p.oneOf(at+"keys.pick", k.Pick, PickUniform, PickZipf, PickRecent, PickNew, PickMissing)
	}
	p.need(k.Pick == PickZipf || k.S == 0 && k.Reshuffle == 0, at+"keys", "s and reshuffle_s only go with pick %q", PickZipf)
	p.need((k.Pick == PickRecent) == (k.Within != 0), at+"keys.within_s", "is needed by pick %q, and by no other", PickRecent)
	p.between(at+"keys.within_s", float64(k.Within), 0, maxSeconds)
	p.need(k.Reshuffle == 0 || k.Reshuffle >= 0.1 && k.Reshuffle <= maxSeconds, at+"keys.reshuffle_s", "must be from 0.1 to %d", maxSeconds)
	if k.Pick == PickZipf {
		p.between(at+"keys.s", k.S, 0.001, 10)
	}
	if i := w.dataset(s.Dataset); i >= 0 {
		d := w.Datasets[i]
		p.need(k.Pick != PickZipf || d.Objects > 0, at+"keys.pick", "zipf picks preloaded keys, and %q has none", d.Name)
		p.need(s.Op != Put || d.Size.Max <= maxPut, at+"op", "a put moves 5 GiB at most; use multipart")
		p.need(s.Op != Multipart || s.PartBytes <= 0 || d.Size.Max/maxParts <= s.PartBytes, at+"part_bytes", "gives more than %d parts", maxParts)
	}
}

// faultFields lists each fault's fields beside do and at_s. Those marked ? may be zero or absent.
var faultFields = map[string][]string{
	LidsClose:     {"id?", "over_s?", "pick", "share?"},
	LidsOpen:      {"of", "over_s?", "share", "restart?"},
	Days:          {"until_s", "period_s", "share?", "restart?", "unsteady?"},
	GatewayLids:   {"until_s", "over_s?", "share"},
	GatewayDays:   {"until_s", "period_s", "share?", "unsteady?"},
	Restart:       {"over_s?", "share", "how"},
	LaptopsDie:    {"over_s?", "share"},
	LaptopsJoin:   {"over_s?", "share"},
	HomeDark:      {"group"},
	NATReset:      {"over_s?", "share"},
	CrossTraffic:  {"until_s", "share", "up_mbit"},
	Partition:     {"until_s", "share"},
	KeyFlood:      {"until_s", "over_s?", "keys", "attackers", "up_mbit", "surround?"},
	HostileRoot:   {"until_s", "behaviour", "grind_keys", "period_s?"},
	HostileMember: {"until_s", "behaviour"},
	Spoof:         {"until_s", "packets_per_s"},
}

func (w *Workload) checkFaults(p *problems, homes []string) {
	var ids []string
	for i, f := range w.Faults {
		at := fmt.Sprintf("faults[%d].", i)
		p.oneOf(at+"do", f.Do, slices.Sorted(maps.Keys(faultFields))...)
		fields, known := faultFields[f.Do]
		if !known {
			continue
		}
		for field, value := range reflect.ValueOf(f).Fields() {
			name, _, particular := strings.Cut(field.Tag.Get("json"), ",")
			if particular && !slices.Contains(fields, name+"?") {
				needed := slices.Contains(fields, name)
				p.need(!needed || !value.IsZero(), at+name, "is needed by %s", f.Do)
				p.need(needed || value.IsZero(), at+name, "does not go with %s, whose fields are %s", f.Do, strings.Join(fields, ", "))
			}
		}
		p.between(at+"at_s", float64(f.At), float64(0-w.Time.Warmup), float64(w.Time.Duration+w.Time.Drain))
		p.between(at+"over_s", float64(f.Over), 0, maxSeconds)
		p.between(at+"period_s", float64(f.Period), 0, maxSeconds)
		p.between(at+"share", f.Share, 0, 1)
		p.between(at+"restart", f.Restart, 0, 1)
		p.between(at+"up_mbit", f.UpMbit, 0, 1e5)
		p.between(at+"keys", float64(f.Keys), 0, 1e7)
		p.between(at+"attackers", float64(f.Attackers), 0, 1000)
		p.between(at+"grind_keys", float64(f.GrindKeys), 0, 1e9)
		p.between(at+"packets_per_s", f.PacketsPerS, 0, 1e6)
		p.need(f.Until == 0 || f.Until > f.At && f.Until <= maxSeconds, at+"until_s", "must be after at_s, and at most %d", maxSeconds)
		if f.Surround != "" {
			p.oneOf(at+"surround", f.Surround, homes...)
		}
		switch f.Do {
		case LidsClose:
			if f.ID != "" {
				ids = p.name(at+"id", f.ID, ids)
			}
			p.oneOf(at+"pick", f.Pick, LidsRandom, LidsByHome, LidsBusiest, LidsRoot)
			p.need((f.Pick == LidsRoot) == (f.Share == 0), at+"share", "is needed by every pick but %q, which takes none", LidsRoot)
		case LidsOpen:
			closed := w.closing(f.Of)
			p.need(closed >= 0 && w.Faults[closed].At <= f.At, at+"of", "%q is not the id of an earlier lids_close", f.Of)
		case Restart:
			p.oneOf(at+"how", f.How, Crash, Reboot, PowerCut)
		case Days, GatewayDays:
			p.need(f.Until-f.At <= maxDays*f.Period, at+"period_s", "gives more than %d days", maxDays)
		case HomeDark:
			p.oneOf(at+"group", f.Group, homes...)
			g := slices.Index(homes, f.Group)
			p.need(g < 0 || w.Homes[g].Count == 1, at+"group", "%q must have exactly one home", f.Group)
		case HostileMember:
			p.oneOf(at+"behaviour", f.Behaviour, slices.Sorted(maps.Keys(hostile.Members))...)
		case HostileRoot:
			p.oneOf(at+"behaviour", f.Behaviour, "drop", "flap")
			p.need(f.Behaviour != "flap" || f.Period > 0, at+"period_s", "is needed by behaviour \"flap\"")
		}
	}
}

func (w *Workload) dataset(name string) int {
	return slices.IndexFunc(w.Datasets, func(d Dataset) bool { return d.Name == name })
}

func (w *Workload) closing(id string) int {
	return slices.IndexFunc(w.Faults, func(f Fault) bool { return f.Do == LidsClose && f.ID == id })
}

func (w *Workload) window(s Stream) (from, to Seconds) {
	if len(s.Window) == 2 {
		return s.Window[0], s.Window[1]
	}
	return -w.Time.Warmup, w.Time.Duration
}

func (w *Workload) gatewaysIn(groups Names) (count int) {
	for _, g := range w.Gateways {
		if groups.allows(g.Name) {
			count += g.Count
		}
	}
	return count
}

func (n Names) allows(name string) bool { return len(n) == 0 || slices.Contains(n, name) }
