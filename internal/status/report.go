// Package status answers a member's questions about the cooperative: is my data safe, who is awake, what
// is repair doing, and why is this device not working.
//
// It asks all hosts only when someone wants to know. What hosts say of themselves is shown and never acted on.
package status

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// reportFormat changes when a field of a Report changes its meaning or goes.
const reportFormat = 1

// Level is how much attention an answer needs.
type Level string

// The levels.
const (
	Good    Level = "good"
	Notice  Level = "notice" // worth knowing, and expected to pass by itself
	Trouble Level = "trouble"
)

// Rank is higher for the level that needs more attention.
func (l Level) Rank() int { return slices.Index([]Level{Good, Notice, Trouble}, l) }

// Answer is a finding in plain words.
type Answer struct {
	Level Level  `json:"level"`
	Text  string `json:"text"`
}

// Report is what `keyroute status --json` prints and the page shows.
type Report struct {
	Format  int       `json:"format"`
	Time    time.Time `json:"time"`
	Self    Self      `json:"self"`
	Needs   Needs     `json:"needs"`
	Store   Store     `json:"store"`
	Data    *Data     `json:"data,omitempty"`    // nil on a device without the member's keys
	Changes *Changes  `json:"changes,omitempty"` // nil unless many objects were deleted or overwritten lately
	Rules   *Answer   `json:"rules,omitempty"`   // nil unless lifecycle rules have stopped
	S3      *Answer   `json:"s3,omitempty"`      // whether the member's buckets can be listed; only with NoData
	Awake   Awake     `json:"awake"`
	Night   *Night    `json:"night,omitempty"`
	Space   *Answer   `json:"space,omitempty"` // nil while the disks need no attention
	Repair  Repair    `json:"repair"`
	Rescue  *Answer   `json:"rescue,omitempty"`  // what `keyroute rescue` says, if anything
	Removed *Answer   `json:"removed,omitempty"` // whether the removed laptops that still run may be switched off
	Sent    *Sent     `json:"sent,omitempty"`    // nil unless a laptop of the member's has answered
	Homes   []Home    `json:"homes"`
	Visits  []Visit   `json:"visits"`
	// Level is the cooperative's, which every laptop must support.
	Level level.Level `json:"level"`
	// ComingLevel is the level after the next settlement, whatever the laptops support by then.
	ComingLevel level.Level `json:"coming_level"`
	// RemovedOnOtherProtocols names the first few removed laptops that run another version.
	RemovedOnOtherProtocols []string `json:"removed_on_other_protocols,omitempty"`
	// Answers are the findings other than Data, in the order in which to show them.
	Answers []Topic `json:"answers"`
}

// Topic is a question with its answer.
type Topic struct {
	ID       string `json:"id"`
	Question string `json:"question"`
	Answer
}

// Self describes the device that made a report.
type Self struct {
	Name            string     `json:"name"`
	Protocol        uint8      `json:"protocol"`
	Admitted        bool       `json:"admitted"`
	Trouble         string     `json:"trouble,omitempty"` // with its membership
	Waiting         string     `json:"waiting,omitempty"` // how a newcomer's admission stands
	Votes           string     `json:"votes,omitempty"`   // the motions that wait for members
	Codes           string     `json:"codes,omitempty"`   // advice on buckets that are shared with everyone
	Retiring        bool       `json:"retiring,omitempty"`
	S3Endpoint      string     `json:"s3_endpoint,omitempty"`
	Disk            *Disk      `json:"disk,omitempty"`       // nil unless it is a host
	MayGoOff        *Answer    `json:"may_go_off,omitempty"` // likewise
	Mesh            mesh.Stats `json:"mesh"`
	Peers           []Peer     `json:"peers"`
	WaysBack        []string   `json:"ways_back,omitempty"`         // the laptops that answer at their lasting addresses
	SilentWaysBack  []string   `json:"silent_ways_back,omitempty"`  // those that do not
	UntriedWaysBack []string   `json:"untried_ways_back,omitempty"` // those of which this device cannot tell
}

// Disk is a host's use of the space that it offers.
type Disk struct {
	Used    int64  `json:"used_bytes"`
	Spare   int64  `json:"spare_bytes,omitempty"` // beside Used; they give way to anything else
	Offered int64  `json:"offered_bytes"`
	Fault   string `json:"disk_fault,omitempty"` // why its disk does not work
	NoRoom  bool   `json:"disk_full,omitempty"`  // the fault is only a lack of room
	Unseen  string `json:"unseen,omitempty"`     // why it may have blocks that it cannot show
}

// Peer is a standing neighbour.
type Peer struct {
	Key      identity.Key  `json:"key"`
	Name     string        `json:"name"` // empty for a stranger
	Endpoint string        `json:"endpoint"`
	Path     string        `json:"path"`
	RTT      time.Duration `json:"rtt_ns"`
	Protocol uint8         `json:"protocol"`
}

// Data says how safe a member's own buckets are.
type Data struct {
	Answer
	Buckets  int   `json:"buckets"`
	Objects  int64 `json:"objects"`
	Bytes    int64 `json:"bytes"`
	Used     int64 `json:"used_bytes"`               // of the quota, by what the member has uploaded to any bucket
	Unlisted int64 `json:"unlisted_bytes,omitempty"` // the part of Used that no listing shows
	Kept     int64 `json:"kept_bytes,omitempty"`     // of deleted and overwritten objects, beside Used
	Quota    int64 `json:"quota_bytes"`
	// Shared is the part of Objects and Bytes that lies in other members' buckets.
	Shared struct {
		Objects int64 `json:"objects"`
		Bytes   int64 `json:"bytes"`
	} `json:"shared,omitzero"`
	someEmpty bool // of the objects, which then have no blocks to check
	// Estimated says that Objects, Bytes and Used rest on samples of large buckets.
	Estimated bool `json:"estimated,omitempty"`
	// Checked objects had their copies looked for. Each is counted in one of the five fields that follow,
	// by its worst block.
	Checked int `json:"checked"`
	Safe    int `json:"in_three_homes"`
	Resting int `json:"some_holders_asleep"` // readable, with three homes if the silent ones still hold it
	Short   int `json:"short_of_copies"`     // readable, but an awake holder lacks it
	Asleep  int `json:"all_holders_asleep"`
	Missing int `json:"missing"` // every laptop has answered or is gone, and none has it
	// Nightly of the checked objects have a copy of every block on a laptop that stays awake at night.
	Nightly int `json:"readable_at_night"`
	// WentBack says that the index lacks a version which this device has written or read.
	WentBack bool `json:"went_back,omitempty"`
	// FewestHomes is the least number of homes that confirmed a checked block.
	FewestHomes int  `json:"fewest_homes"`
	counted     bool // every bucket could be listed
	// Lost names each object counted in Missing, as bucket/key.
	Lost []string `json:"lost,omitempty"`
	// Waiting names the first few of the objects counted in Asleep.
	Waiting []Waiting `json:"waiting,omitempty"`
}

// Waiting is an object that cannot be read until one of some laptops wakes.
type Waiting struct {
	Object  string   `json:"object"`  // bucket/key
	Laptops []string `json:"laptops"` // each with when it was last seen
}

// Awake counts the hosts that answered.
type Awake struct {
	Answer
	Laptops      int `json:"laptops"`
	LaptopsAwake int `json:"laptops_awake"`
	Homes        int `json:"homes"`
	HomesAwake   int `json:"homes_awake"`
}

// Repair sums the work that the awake hosts have left.
type Repair struct {
	Answer
	Blocks      int64 `json:"blocks_left"`
	Bytes       int64 `json:"bytes_left"`
	Rate        int64 `json:"bytes_per_second"`
	Seconds     int64 `json:"seconds_left"` // until the slowest host is done; zero if unknown
	Moving      int64 `json:"bytes_moving"` // to new holders, after homes joined or retired
	Damaged     int64 `json:"damaged_blocks"`
	Unconfirmed int64 `json:"unconfirmed_blocks"`      // that may lack a copy, counted once for each host that has them
	Waiting     int64 `json:"waiting_blocks"`          // in volumes that wait for an absent laptop, counted in the same way
	OnRemoved   bool  `json:"only_on_removed_laptops"` // some blocks are
	ThirdCopies int64 `json:"third_copies_owed"`
	Stranded    int64 `json:"partitions_on_removed_laptops"` // the most that one host knows of
	// Halted is the part of the text that says what buckets wait for, if any do.
	Halted string `json:"halted,omitempty"`
}

// Home is a host home.
type Home struct {
	Name    string   `json:"name"` // its keeper's
	Laptops []Laptop `json:"laptops"`
}

// Laptop is a host.
type Laptop struct {
	Key     identity.Key `json:"key"`
	Name    string       `json:"name"`
	Awake   bool         `json:"awake"`   // it answered
	Gone    bool         `json:"gone"`    // most of those that answered judge it lost, not asleep
	Doubted bool         `json:"doubted"` // laptops in two homes say that it claims blocks it lacks
	Root    bool         `json:"root"`    // of one of this device's trees
	Disk
	// Protocol is not zero if it speaks another protocol than this device, and so cannot answer.
	Protocol uint8 `json:"other_protocol,omitempty"`
	// Supports is the highest level of its program, by the roster.
	Supports level.Level `json:"supports_level"`
	// Unannounced says that Supports is only the least that it can be.
	Unannounced bool `json:"level_unannounced,omitempty"`
	// LastSeen is about when it fell silent. It is zero if it is awake, or nobody knows.
	LastSeen time.Time `json:"last_seen,omitzero"`
	// AwayUntil is when it is to be back, if it is silent and its keeper has said so.
	AwayUntil time.Time `json:"away_until,omitzero"`
	// Links are its neighbours, as positions in the list of all homes' laptops.
	Links []int `json:"links,omitempty"`
	// Clock is how far its wall clock is ahead of this device's.
	Clock time.Duration `json:"clock_ns,omitempty"`
}
