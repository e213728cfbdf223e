// Package workload reads workload files and expands them into a plan: the homes, devices, objects,
// requests and faults of one run. workloads/README.md defines the format.
package workload

import "time"

// Seconds is a time in a workload file. Instants count from the start of measurement.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is one workload file. A field is required unless it is tagged omitempty.
type Workload struct {
	Schema   int            `json:"schema"`
	Name     string         `json:"name"`
	About    string         `json:"about,omitempty"`
	Seed     int64          `json:"seed"`
	Time     Time           `json:"time"`
	Deadline Deadlines      `json:"deadline"`
	Homes    []HomeGroup    `json:"homes"`
	Gateways []GatewayGroup `json:"gateways"`
	Network  Network        `json:"network"`
	Datasets []Dataset      `json:"datasets"`
	Streams  []Stream       `json:"streams"`
	Jobs     []JobGroup     `json:"jobs,omitempty"`
	Faults   []Fault        `json:"faults,omitempty"`
	Limits   Limits         `json:"limits"`
}

// Time is the length of a run's phases.
type Time struct {
	Warmup      Seconds `json:"warmup_s"`
	Duration    Seconds `json:"duration_s"`
	Drain       Seconds `json:"drain_s"`
	Compression float64 `json:"compression"`
}

// Deadlines says when an answer is late.
type Deadlines struct {
	Read  Deadline `json:"read"`
	Write Deadline `json:"write"`
}

// Deadline is a fixed allowance plus the time to move the bytes.
type Deadline struct {
	Base Seconds `json:"base_s"`
	Mbit float64 `json:"mbit"`
}

// For returns the time allowed to an operation that moves so many object bytes.
func (d Deadlines) For(op Op, bytes int64) time.Duration {
	limit := d.Read
	if op.Writes() {
		limit = d.Write
	}
	return (limit.Base + Seconds(float64(bytes)*8/(limit.Mbit*1e6))).Duration()
}

// HomeGroup is a number of like host homes.
type HomeGroup struct {
	Name    string  `json:"name"`
	Count   int     `json:"count"`
	Laptops int     `json:"laptops"`
	DiskGB  float64 `json:"disk_gb"`
}

// GatewayGroup is a number of member devices.
type GatewayGroup struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	In    string `json:"in"` // InOwn, InHost or a home group
	// Busy is how many times the usual share of requests each one sends.
	Busy int `json:"busy,omitempty"`
	// LendMB is the disk that each one lends.
	LendMB float64 `json:"lend_mb,omitempty"`
	// These replace the network's values in homes of their own.
	UpMbit    Span `json:"up_mbit,omitzero"`
	DownMbit  Span `json:"down_mbit,omitzero"`
	AccessRTT Span `json:"access_rtt_ms,omitzero"`
	NAT       NAT  `json:"nat,omitempty"`
}

// Places for gateways.
const (
	InOwn  = "own"
	InHost = "host"
)

// NAT is a kind of home router.
type NAT string

// The kinds of NAT.
const (
	Forwarded         NAT = "forwarded"
	AddressRestricted NAT = "address_restricted"
	PortRestricted    NAT = "port_restricted"
	Symmetric         NAT = "symmetric"
	Remapping         NAT = "remapping"
	NoUDP             NAT = "no_udp"
)

var natKinds = []NAT{Forwarded, AddressRestricted, PortRestricted, Symmetric, Remapping, NoUDP}

// Network describes the homes' lines.
type Network struct {
	NAT        map[NAT]float64 `json:"nat"`
	NATTimeout Span            `json:"nat_timeout_s"`
	UpMbit     Span            `json:"up_mbit"`
	DownMbit   Span            `json:"down_mbit"`
	AccessRTT  Span            `json:"access_rtt_ms"`
	Jitter     Span            `json:"jitter_ms"`
	LossPct    Span            `json:"loss_pct"`
	Buffer     Span            `json:"buffer_ms"`
	MTU        Span            `json:"mtu"`
	KnownPeers Span            `json:"known_peers"`
	ClockSkew  Span            `json:"clock_skew_s"`
	// Shares of homes, drawn apart from each other and from the kinds of NAT.
	IPv6        float64 `json:"ipv6,omitempty"`
	PortMapping float64 `json:"port_mapping,omitempty"`
}

// Dataset is a family of objects.
type Dataset struct {
	Name    string  `json:"name"`
	Buckets Buckets `json:"buckets"`
	Objects int     `json:"objects"`
	Size    Size    `json:"size"`
	// Planted is how many more objects its buckets have in a full store. They are listed, and never read.
	Planted int `json:"planted,omitempty"`
	// From is the gateway groups that have its buckets. The default is all.
	From Names `json:"from,omitempty"`
}

// Op is a kind of request.
type Op string

// The operations.
const (
	Put       Op = "put"
	Multipart Op = "multipart"
	Delete    Op = "delete"
	Get       Op = "get"
	Range     Op = "range"
	Head      Op = "head"
	List      Op = "list"
)

// Writes reports whether op changes a key.
func (op Op) Writes() bool { return op.Stores() || op == Delete }

// Stores reports whether op uploads an object.
func (op Op) Stores() bool { return op == Put || op == Multipart }

// Ways to pick a key.
const (
	PickUniform = "uniform"
	PickZipf    = "zipf"
	PickRecent  = "recent"
	PickNew     = "new"
	PickMissing = "missing"
)

// Stream is an open-loop source of requests.
type Stream struct {
	Name          string    `json:"name"`
	Op            Op        `json:"op"`
	Dataset       string    `json:"dataset"`
	RPS           float64   `json:"rps"`
	Keys          Keys      `json:"keys,omitzero"` // a list needs none
	RangeBytes    int64     `json:"range_bytes,omitempty"`
	Play          *Play     `json:"play,omitempty"`
	MaxKeys       int       `json:"max_keys,omitempty"`
	PartBytes     int64     `json:"part_bytes,omitempty"`
	PartsInFlight int       `json:"parts_in_flight,omitempty"`
	Window        []Seconds `json:"window,omitempty"`
	From          Names     `json:"from,omitempty"`
	Senders       int       `json:"senders,omitempty"`
	Burst         int       `json:"burst,omitempty"`
	InTurn        bool      `json:"in_turn,omitempty"`
}

// Keys says how a stream picks keys.
type Keys struct {
	Pick      string  `json:"pick"`
	S         float64 `json:"s,omitempty"`
	Reshuffle Seconds `json:"reshuffle_s,omitempty"`
	Within    Seconds `json:"within_s,omitempty"`
}

// Play makes ranges advance through an object like a video player's.
type Play struct {
	Mbit   float64 `json:"mbit"`
	Spread Seconds `json:"spread_s"`
}

// The faults.
const (
	LidsClose     = "lids_close"
	LidsOpen      = "lids_open"
	Days          = "days"
	GatewayLids   = "gateway_lids"
	GatewayDays   = "gateway_days"
	Restart       = "restart"
	LaptopsDie    = "laptops_die"
	LaptopsJoin   = "laptops_join"
	HomeDark      = "home_dark"
	NATReset      = "nat_reset"
	CrossTraffic  = "cross_traffic"
	Partition     = "partition"
	KeyFlood      = "key_flood"
	HostileRoot   = "hostile_root"
	Spoof         = "spoof"
	HostileMember = "hostile_member"
)

// Ways to pick the lids that close.
const (
	LidsRandom  = "random"
	LidsByHome  = "by_home"
	LidsBusiest = "busiest"
	LidsRoot    = "root"
)

// Ways to restart.
const (
	Crash    = "crash"     // only the process ends
	Reboot   = "reboot"    // it is asked to stop, and then the laptop's memory is lost
	PowerCut = "power_cut" // so is whatever had not reached the disk, without notice
)

// Fault is one entry of the fault list. Which fields apply depends on Do.
type Fault struct {
	Do          string  `json:"do"`
	At          Seconds `json:"at_s"`
	Over        Seconds `json:"over_s,omitempty"`
	Until       Seconds `json:"until_s,omitempty"`
	ID          string  `json:"id,omitempty"`
	Of          string  `json:"of,omitempty"`
	Pick        string  `json:"pick,omitempty"`
	How         string  `json:"how,omitempty"`
	Share       float64 `json:"share,omitempty"`
	Restart     float64 `json:"restart,omitempty"`
	Unsteady    bool    `json:"unsteady,omitempty"`
	Group       string  `json:"group,omitempty"`
	UpMbit      float64 `json:"up_mbit,omitempty"`
	Keys        int     `json:"keys,omitempty"`
	Attackers   int     `json:"attackers,omitempty"`
	Surround    string  `json:"surround,omitempty"`
	Behaviour   string  `json:"behaviour,omitempty"`
	GrindKeys   int     `json:"grind_keys,omitempty"`
	Period      Seconds `json:"period_s,omitempty"`
	PacketsPerS float64 `json:"packets_per_s,omitempty"`
}

// Limits are bounds that a run fails by breaking.
type Limits struct {
	CacheMB  float64  `json:"cache_mb"`
	RepairBy Seconds  `json:"repair_by_s,omitempty"`
	Spare    *float64 `json:"spare,omitempty"`
	// EmptyDisks says that the data sets are all that the cooperative has stored, so hosts may use the rest of their disks.
	EmptyDisks bool `json:"empty_disks,omitempty"`
}

// defaultSpare is the real store's margin: 180 TB of disk for three copies of 45 TB, less what stays free.
const defaultSpare = 0.75

// SpareShare is the most that hosts may hold beyond three copies, for each byte of live data.
func (l Limits) SpareShare() float64 {
	if l.Spare == nil {
		return defaultSpare
	}
	return *l.Spare
}
