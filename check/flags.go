//go:build linux

package main

import (
	"flag"
	"os"
)

var program = os.Getenv("KEYROUTE")

var (
	leisure    = flag.Float64("pauses", 1, "multiplies the clients' pauses, so that more scenes fit side by side")
	versioned  = flag.Bool("versions", false, "add versions and locks to the usual load")
	largeToo   = flag.Bool("large", false, "add large objects and their copies to the usual load")
	abandon    = flag.Bool("abandon", false, "add clients that hang up")
	generation = flag.Float64(
		"generation",
		0,
		"seconds in a generation, in place of the scene's; -1 leaves all timers as released",
	)
	slow = flag.Bool(
		"slow",
		false,
		"give h0 and h3 index disks whose syncs take up to 0.4 s, and drop gateways' packets in short bursts",
	)
	hasty      = flag.Bool("hasty", false, "leave out the last 35 generations, in which collection is checked")
	goodDisks  = flag.Bool("good-disks", false, "no laptop wakes from a night with an old or empty disk")
	wide       = flag.Bool("wide", false, "add the wide load to any scene")
	founding   = flag.Int("founders", 0, "homes at the start, in place of the scene's")
	crowded    = flag.Int("crowd", 0, "add bursts of so many requests at once through one gateway")
	thin       = flag.Float64("thin", 0, "the uplink of the owner's second and third gateways, in Mbit/s")
	seed       = flag.Uint64("seed", 1, "fixes the keys and the storm's choices, but not the timing")
	length     = flag.Float64("seconds", 150, "how long a scene's faults last, where that is free")
	homes      = flag.Int("homes", 50, "how many homes `growth` grows to")
	keep       = flag.Bool("keep", false, "keep the record and the logs of a scene that passes too")
	onDisk     = flag.Bool("disk", false, "keep the nodes' directories on the disk, and not in memory")
	lag        = flag.Bool("lag", false, "make every node stutter, and drop one packet in a hundred")
	listOnly   = flag.Bool("list", false, "print the scenes that can be played with the programs named in the environment")
	altered    = flag.String("altered", "", "the hosts, as in h0,h3, that run the program in KEYROUTE_ALTERED")
	attached   = flag.String("attach", "", "play the scenes in turn, in the unused lab that this nodes.json describes")
	labOptions = flag.String("lab", "", "further options for the lab that a scene starts, such as \"--scale 0.4\"")
	watched    = flag.String("watch", "", "use these running gateways' directories, as in g0,g1, and cause no fault")
	replay     = flag.String("judge", "", "judge this saved record, and play nothing")
	inside     = flag.String("inside", "", "(internal) play one scene in this directory")
	reboots    = flag.Bool("reboots", false, "every start of a node follows a reboot, as on macOS and Windows")
)
