//go:build unix

package main

import (
	"regexp"
	"runtime"
	"strings"
)

// A kind says what a package's tests need of the machine.
type kind int

const (
	// ordinary tests may wait on the real clock. Each gets one core.
	ordinary kind = iota
	// simulated tests run on a virtual clock, so they may be kept waiting. Their files are in memory, since to wait for a
	// real disk would test nothing.
	simulated
	// processes tests start other programs or use the system's network, which no seed controls. Each gets the cores of one
	// cooperative. Those of e2e have their files in memory too, so that none waits for the writes of the others.
	processes
)

const coresOfCooperative = 2

var (
	startProcesses = regexp.MustCompile(`^(e2e(/.*)?|check|cmd/.*|mesh|internal/(backup|launch|lid)|lab/(disk|hostile/liar|netem|process|run|seeded|shard|steer))$`)
	simulate       = regexp.MustCompile(`^(internal/(block|bucket|gateway|index|object|repair|roster)(/.*)?|lab/(.*sim|.*model|hostile)|mesh/router)$`)
	// The stores' tests are about the disk. The seats' tests compile models, which a folder in memory may not let run.
	needDisk = regexp.MustCompile(`/store(/|$)|^internal/index/seat$`)
	// concurrent packages are those that also run under the race detector.
	concurrent = regexp.MustCompile(`^(internal/(block|bucket|index|object|placement|repair|rpc|s3)|mesh)(/|$)`)
	// The router and its simulated network start no goroutine, so the detector could find nothing in them.
	sequential = regexp.MustCompile(`^mesh/router$`)
	// large tests emulate a network too, have dozens of nodes, start several cooperatives, or send requests at a fixed
	// rate. They get twice the cores.
	large = regexp.MustCompile(`^(lab/(hostile/liar|run|steer) |e2e/releases |e2e Test(ASuccessorCollects|BucketsOutlast|LosingAnyHome|UpgradeOneNode|FaultsUnderLoad))`)
	// raced tests hold a deadline of the system's, such as logind's, while all their laptops compute at once. In life each
	// has a processor of its own. They get four times the cores.
	raced = regexp.MustCompile(`^e2e TestClosingLidHandsOverFirst$`)
	// The quick set has these tests of real processes, to show that the program works.
	quickProcesses = map[string]bool{"e2e TestS3FromOutside": true, "e2e TestGatewaysAgree": true}
)

func kindOf(pkg string) kind {
	switch {
	case startProcesses.MatchString(pkg):
		return processes
	case simulate.MatchString(pkg):
		return simulated
	}
	return ordinary
}

// filesInMemory reports whether a package's tests keep their files off the disk.
func filesInMemory(pkg string) bool {
	return kindOf(pkg) == simulated && !needDisk.MatchString(pkg) || strings.HasPrefix(pkg, "e2e")
}

// coresFor takes a package and a test, as one name.
func coresFor(k kind, name string) int {
	switch {
	case k != processes:
		return 1
	case raced.MatchString(name):
		return 4 * coresOfCooperative
	case large.MatchString(name):
		return 2 * coresOfCooperative
	}
	return coresOfCooperative
}

// memoryDir is a folder in memory, or "" for the usual temporary one.
func memoryDir() string {
	if runtime.GOOS == "linux" {
		return "/dev/shm"
	}
	return ""
}
