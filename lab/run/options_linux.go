package run

import (
	"io"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// Options say what to run a workload against, and how.
type Options struct {
	Adjust workload.Options
	// Keyroute is the binary under test.
	Keyroute string
	// Garage, if set, is a Garage binary to run in Keyroute's place, without NAT.
	Garage string
	// Set overrides fields of every node's config.json, each as "field=value" or "timers.field=value".
	Set []string
	// Env is added to every node's environment, each as "NAME=value".
	Env []string
	// Members makes each gateway a different member, where the program can share a bucket with them all.
	Members bool
	// Guests is how many of the first machine's gateways are members of their own, though Members is not set.
	Guests int
	// Attacks carry out the attack faults, by the fault's "do".
	Attacks map[string]Attack

	// Records is how many objects a full store has for each laptop. Planter is the lab that plants them.
	Records int
	Planter string
	// Blocks also plants the true number of blocks, as tiny ones.
	Blocks bool
	// Disks puts each laptop on an emulated spinning disk, with the real share of its blocks cached.
	Disks bool
	// Memory, if set, is the bytes that each laptop may use, its page cache included. It needs Disks.
	Memory int64
	// Room scales the laptops' room down as the data is.
	Room bool
	// Nights is how many to play before the data is loaded. Day, if set, is the length of each in place of the workload's.
	Nights int
	Day    time.Duration
	// KnownHabits gives each laptop the diary of three such nights, without playing them.
	KnownHabits bool

	// Routers is the number of router threads; zero chooses by the number of devices.
	Routers int
	// Settle, if set, bounds each wait for three copies. A run that starts without them is invalid.
	Settle time.Duration
	// NoAudit skips the read-back and the inspection of hosts.
	NoAudit bool

	Dir     string // where the run's own directory is made; empty means the temporary directory
	Keep    bool   // leave the run's directory behind
	Logs    string // a lasting directory for the nodes' logs
	Profile string // a directory for profiles of some nodes of each role
	History string // a file for every request and reply

	// Shards lists every machine's "host:port" when a run has several, and Shard is this one's index.
	Shards      []string
	Shard       int
	AnyMachines bool      // go on even if one is too slow or too far away
	Start       time.Time // when to begin; zero means now

	Progress io.Writer // nil is silent
}
