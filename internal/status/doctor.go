package status

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	// clockNotice is well above the error of the measurement, which is half a round trip.
	clockNotice = 30 * time.Second
	// clockTrouble is where S3 clients on other machines begin to be refused.
	clockTrouble = 15 * time.Minute
	// lowDisk is the free space below which a node may fail to save even its own state.
	lowDisk = 500e6
)

// Diagnosis is the result of one of the doctor's checks.
type Diagnosis struct {
	Check string `json:"check"`
	Answer
}

// Diagnose explains a running node's report.
func Diagnose(dir string, r Report) []Diagnosis {
	var findings []Diagnosis
	// Writing to a stalled disk would hang this process, beyond the reach of any signal.
	if disk := r.Self.Disk; disk == nil || disk.Fault == "" {
		findings = append(findings, DiagnoseFiles(dir))
	}
	findings = append(findings, []Diagnosis{
		{"Admission", admission(r.Self)},
		{"Reachability", reachability(r)},
		{"Versions", r.nodeVersion()},
		{"NAT", nat(r.Self)},
		{"Port mapping", mapping(r.Self)},
		{"Way back", wayBack(r.Self)},
		DiagnoseDisk(dir, r.Self.Disk),
		{"Clock", clock(r)},
	}...)
	if r.Space != nil {
		findings = append(findings, Diagnosis{"Space", *r.Space})
	}
	if r.Repair.Halted != "" {
		findings = append(findings, Diagnosis{"Buckets", Answer{Trouble, r.Repair.Halted}})
	} else if r.Repair.Level == Trouble {
		findings = append(findings, Diagnosis{"Repair", r.Repair.Answer})
	}
	if r.Rescue != nil {
		findings = append(findings, Diagnosis{"Rescue", *r.Rescue})
	}
	if r.S3 != nil {
		findings = append(findings, Diagnosis{"S3", *r.S3})
	}
	for _, need := range r.Needs.List {
		said := slices.ContainsFunc(findings, func(f Diagnosis) bool { return f.Answer == need.Answer })
		if !said {
			findings = append(findings, Diagnosis{needsYou, Answer{need.Level, need.Title + ". " + need.Text}})
		}
	}
	return findings
}

func admission(self Self) Answer {
	if self.Trouble != "" {
		return Answer{Trouble, self.Trouble}
	}
	if self.Waiting != "" {
		return Answer{Trouble, self.Waiting}
	}
	if !self.Admitted {
		return Answer{Trouble, "This device is not admitted. A newcomer waits until enough members have run " +
			"`keyroute vouch`, and a donated laptop until its keeper has run `keyroute device add`."}
	}
	return Answer{Good, "This device is admitted to the cooperative."}
}

func reachability(r Report) Answer {
	neighbours := plural(len(r.Self.Peers), "neighbour")
	switch {
	case len(r.Self.Peers) == 0:
		return Answer{Trouble,
			fmt.Sprintf("No other node answers. Check the network, and that no firewall blocks UDP port %d. "+
				"If every address that this device knows has changed, swap `keyroute ticket` with a member, "+
				"and both run `keyroute connect`.",
				r.Self.Mesh.Local.Port())}
	case !r.Self.Mesh.Routed && r.Self.Waiting == "":
		return Answer{Trouble, "This device has " + neighbours +
			" but no route yet. If that lasts a minute, no laptop is awake among them."}
	case !r.Self.Admitted:
		return Answer{Good, "This device has " + neighbours + "."}
	}
	return Answer{r.Awake.Level, "This device has " + neighbours + ", and reaches " + r.Awake.Text}
}

func nat(self Self) Answer {
	seen, port := self.Mesh.Public, self.Mesh.Local.Port()
	if self.Mesh.ByTCP {
		return Answer{Notice, "This network blocks UDP, so all goes by TCP through laptops with open ports, which is " +
			"slower. The device returns to UDP as soon as that works."}
	}
	switch self.Mesh.NAT {
	case "open":
		return Answer{Good, fmt.Sprintf("Anyone can reach this device at %s, so it also helps others to meet.", seen)}
	case "address-restricted", "port-restricted":
		return Answer{Good, fmt.Sprintf("The router is %s, and peers see %s. "+
			"Direct paths open by themselves to most homes. Forwarding UDP port %d to this device would open the "+
			"rest. If that is done already, it may not show here among few homes.", self.Mesh.NAT, seen, port)}
	case "symmetric":
		return Answer{Notice, fmt.Sprintf("The router picks a new port for each peer, so many transfers go through a "+
			"relay, which is slower. Turn on UPnP, NAT-PMP or PCP in the router, or forward UDP port %d to "+
			"this device.", port)}
	}
	return Answer{Notice, "Not known yet: it takes answers from peers in two other homes."}
}

// localNetworkAdvice is for the systems that keep a program from the router until its user consents.
var localNetworkAdvice = map[string]string{
	"darwin": " Also allow keyroute in System Settings, under Privacy & Security, Local Network.",
}

func mapping(self Self) Answer {
	m, seen := self.Mesh.Mapping, self.Mesh.Public
	switch {
	case m == nil:
		return Answer{Good, "The router has not been asked to open a port: `port_mapping` is off, " +
			"or the node has only just started."}
	case !m.Outside.IsValid() && self.Mesh.NAT == "open":
		return Answer{Good, "The router opens no port on request, and none is needed."}
	case !m.Outside.IsValid():
		return Answer{Notice, "The router opens no port on request. Turning on UPnP, NAT-PMP or PCP in it would let " +
			"anyone reach this device." +
			localNetworkAdvice[runtime.GOOS]}
	}
	forwards := fmt.Sprintf("The router forwards %s to this device, by %s", m.Outside, m.Protocol)
	switch {
	case !seen.IsValid() || seen == m.Outside && self.Mesh.NAT == "open":
		return Answer{Good, forwards + "."}
	case seen.Addr().Is6():
		return Answer{Good, forwards + ". No neighbour uses IPv4 yet."}
	case seen.Addr() != m.Outside.Addr():
		return Answer{Notice, fmt.Sprintf("%s, but peers see %s, so a second NAT is in the way. "+
			"If that is another router of yours, put one of the two in bridge mode. If it is your provider's, "+
			"ask for a public address.", forwards, seen.Addr())}
	}
	return Answer{Notice, forwards + ", but peers do not get in by it. Check that no firewall blocks that port."}
}

// DiagnoseDisk checks the disk under a node's directory. offer is nil unless the node is a running host.
func DiagnoseDisk(dir string, offer *Disk) Diagnosis {
	if offer != nil && offer.Fault != "" {
		return Diagnosis{"Disk", offer.sickness()}
	} else if offer != nil && offer.Unseen != "" {
		return Diagnosis{"Disk", offer.blindness()}
	}
	free, err := safefile.FreeSpace(dir)
	if err == nil && offer != nil && free >= lowDisk { // the blocks may be on another disk
		free, err = safefile.FreeSpace(filepath.Join(dir, "blocks"))
	}
	if err != nil {
		return Diagnosis{"Disk", Answer{Trouble, fmt.Sprintf("Cannot read the disk under %s: %v.", dir, err)}}
	}
	return Diagnosis{"Disk", disk(free, offer)}
}

func disk(free int64, offer *Disk) Answer {
	switch {
	case free < lowDisk:
		return Answer{Trouble, fmt.Sprintf("Only %s is free. Make room, or this node may fail to save its state.",
			size(free))}
	case offer == nil:
		return Answer{Good, size(free) + " is free."}
	case offer.leftOver():
		return Answer{Notice, offer.leaveRunning()}
	case offer.Used > offer.Offered:
		return Answer{Trouble, fmt.Sprintf("This laptop holds %s, which is more than the %s that it offers, "+
			"so it takes nothing new. It hands the rest on only if three other homes have room. "+
			"Otherwise offer more with `keyroute host`, or add a laptop.", size(offer.Used), size(offer.Offered))}
	case offer.Offered-offer.Used-offer.Spare > free:
		return Answer{Notice,
			fmt.Sprintf("This laptop offers %s and holds %s, but only %s more is free. "+
				"Make room, or offer less with `keyroute host`.",
				size(offer.Offered), size(offer.Used), size(free))}
	}
	return Answer{Good, fmt.Sprintf("This laptop holds %s of the %s that it offers, and %s is free.",
		size(offer.Used), size(offer.Offered), size(free))}
}

// clock compares with the median host, which a few wrong clocks cannot move.
func clock(r Report) Answer {
	var aheads []time.Duration
	for _, home := range r.Homes {
		for _, laptop := range home.Laptops {
			if laptop.Awake && laptop.Key != r.Self.Mesh.Key {
				aheads = append(aheads, laptop.Clock)
			}
		}
	}
	if len(aheads) == 0 {
		return Answer{Notice, "No laptop answered, so there is nothing to compare with."}
	}
	slices.Sort(aheads)
	ahead, way := aheads[len(aheads)/2], "behind"
	if ahead < 0 {
		way = "ahead of"
	}
	if ahead.Abs() < clockNotice {
		return Answer{Good, fmt.Sprintf("It agrees with the other laptops to within %s.",
			roughly(int64(ahead.Abs()/time.Second)+1))}
	}
	a := Answer{Notice, fmt.Sprintf("It is %s %s the other laptops. Stored data does not depend on it, "+
		"but the dates on objects do, and sync tools compare those. Turn on network time.",
		roughly(int64(ahead.Abs().Round(time.Second)/time.Second)), way)}
	if ahead.Abs() >= clockTrouble {
		a.Level = Trouble
	}
	return a
}
