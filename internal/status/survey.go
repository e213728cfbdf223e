package status

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// vitalsWait allows a lookup, a handshake and a second route.
	vitalsWait = 3 * time.Second
	// askWidth hosts are asked at once. One that is silent for askTurn gives up its place, though not its chance to
	// answer. Among many hosts the turn is shorter, so that all have been asked within askSpread.
	askWidth, askTurn, askSpread = 128, 500 * time.Millisecond, 2 * time.Second
	// maxNamed is how many laptops a sentence names. The page's table and the JSON have them all.
	maxNamed = 8
	// maxClaim caps each number that a host claims, so that their sum cannot overflow.
	maxClaim = 1 << 48
)

// reply is a host's vitals, and how far its clock was ahead.
type reply struct {
	vitals
	ahead time.Duration
}

// askEach calls ask for every host, and waits for them all. Sleepers do not hold up the rest.
func askEach(hosts []roster.Device, ask func(roster.Device)) {
	var asks sync.WaitGroup
	places, turn := make(chan struct{}, askWidth), min(askTurn, askSpread*askWidth/time.Duration(len(hosts)+1))
	for _, host := range hosts {
		places <- struct{}{}
		asks.Go(func() {
			leave := sync.OnceFunc(func() { <-places })
			defer leave()
			defer time.AfterFunc(turn, leave).Stop()
			ask(host)
		})
	}
	asks.Wait()
}

// survey returns the replies, and how many hosts refused to answer this device.
func (s *Service) survey(ctx context.Context, hosts []roster.Device) (heard map[identity.Key]reply, refused int) {
	ctx, cancel := context.WithTimeout(ctx, 2*vitalsWait+askTurn)
	defer cancel()
	var mu sync.Mutex
	heard = map[identity.Key]reply{}
	askEach(hosts, func(host roster.Device) {
		r, err := s.askVitals(ctx, host.Key)
		// A first call to a host can be lost on a bad route. It is not called asleep for that while its neighbours hear
		// it.
		if errors.Is(err, context.DeadlineExceeded) && !s.cfg.Endpoint.Health().Of(host.Key).Asleep {
			r, err = s.askVitals(ctx, host.Key)
		}
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, rpc.ErrDenied) {
			refused++
		} else if err == nil {
			heard[host.Key] = r
		}
	})
	return heard, refused
}

func (s *Service) askVitals(ctx context.Context, host identity.Key) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, vitalsWait)
	defer cancel()
	v, err := vitalsMethod.Call(ctx, s.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index}, struct{}{})
	w := &v.Work
	for _, n := range []*int64{
		&w.Used, &w.ThirdCopies, &w.RepairBlocks, &w.RepairBytes, &w.RepairRate, &w.MovingBytes, &w.Damaged, &w.Short, &w.Waiting,
	} {
		*n = min(max(*n, 0), maxClaim)
	}
	return reply{v, time.UnixMilli(v.Clock).Sub(s.cfg.Now())}, err
}

func listHomes(state *ledger.State, heard map[identity.Key]reply, trees []mesh.TreeStats) []Home {
	homes, at := []Home{}, map[roster.HomeID]int{}
	for _, device := range laptopsByName(state) {
		if _, known := at[device.Home]; !known {
			keeper, _ := state.Member(device.Member)
			at[device.Home], homes = len(homes), append(homes, Home{Name: keeper.Name})
		}
		r, awake := heard[device.Key]
		home := &homes[at[device.Home]]
		home.Laptops = append(home.Laptops, Laptop{
			Key: device.Key, Name: device.Name, Awake: awake, Clock: r.ahead,
			Root: slices.ContainsFunc(trees, func(t mesh.TreeStats) bool { return t.Root == device.Key }),
			Disk: Disk{
				Used: r.Work.Used, Spare: r.Work.Spare, Offered: device.Capacity, Fault: shortFault(r.Work.DiskFault),
				NoRoom: r.Work.NoRoom, Unseen: shortFault(r.Work.Unseen),
			},
		})
	}
	slices.SortStableFunc(homes, func(a, b Home) int { return strings.Compare(a.Name, b.Name) })

	var all []*Laptop
	position := map[uint32]int{}
	for _, home := range homes {
		for i := range home.Laptops {
			position[tag(home.Laptops[i].Key)], all = len(all), append(all, &home.Laptops[i])
		}
	}
	judge(all, state, heard)
	noteAbsences(homes, state, time.Now())
	for _, laptop := range all {
		links := heard[laptop.Key].Links
		for _, link := range links[:min(len(links), maxTags)] {
			if i, ok := position[link]; ok {
				laptop.Links = append(laptop.Links, i)
			}
		}
	}
	return homes
}

func laptopsByName(state *ledger.State) (laptops []ledger.Enrolled) {
	for _, host := range state.Hosts() {
		laptop, _ := state.Enrolled(host.Key)
		laptops = append(laptops, laptop)
	}
	slices.SortStableFunc(laptops, func(a, b ledger.Enrolled) int { return strings.Compare(a.Name, b.Name) })
	return laptops
}

// judge marks the laptops that others speak ill of. One host's word is never enough.
func judge(laptops []*Laptop, view roster.View, heard map[identity.Key]reply) {
	gone, resigned, accusers := map[uint32]int{}, map[uint32]int{}, map[uint32][]roster.HomeID{}
	for key, r := range heard {
		for _, lost := range slices.Compact(slices.Sorted(slices.Values(r.Work.Gone))) {
			gone[lost]++
		}
		for _, sick := range slices.Compact(slices.Sorted(slices.Values(r.Work.Resigned))) {
			resigned[sick]++
		}
		host, _ := view.Device(key)
		for _, liar := range r.Work.Liars[:min(len(r.Work.Liars), maxTags)] {
			if !slices.Contains(accusers[liar], host.Home) {
				accusers[liar] = append(accusers[liar], host.Home)
			}
		}
	}
	for _, laptop := range laptops {
		laptop.Gone = !laptop.Awake && 2*gone[tag(laptop.Key)] > len(heard)
		if !laptop.Awake && 2*resigned[tag(laptop.Key)] > len(heard) {
			laptop.Fault = "it said so before it fell silent"
		}
		laptop.Doubted = len(accusers[tag(laptop.Key)]) >= 2
	}
}

// names lists the first few laptops of a kind.
func names(homes []Home, of func(Laptop) bool) string {
	return nameEach(homes, of, func(l Laptop) string { return l.Name })
}

func nameEach(homes []Home, of func(Laptop) bool, name func(Laptop) string) string {
	var list []string
	for _, home := range homes {
		for _, laptop := range home.Laptops {
			if of(laptop) {
				list = append(list, name(laptop))
			}
		}
	}
	if len(list) > maxNamed {
		list = append(list[:maxNamed], fmt.Sprintf("and %d more", len(list)-maxNamed))
	}
	return strings.Join(list, ", ")
}

func (h Home) awake() (n int) {
	for _, laptop := range h.Laptops {
		if laptop.Awake {
			n++
		}
	}
	return n
}

func countAwake(self Self, homes []Home, refused int) Awake {
	a := Awake{Homes: len(homes)}
	for _, home := range homes {
		a.Laptops += len(home.Laptops)
		a.LaptopsAwake += home.awake()
		a.HomesAwake += min(home.awake(), 1)
	}
	count := fmt.Sprintf("%d of %d laptops, in %d of %d homes.", a.LaptopsAwake, a.Laptops, a.HomesAwake, a.Homes)
	switch {
	case self.Waiting != "":
		a.Answer = Answer{Notice, "Unknown until you have been let in."}
	case !self.Mesh.Routed && a.HomesAwake < layout.Copies-1:
		a.Answer = Answer{Trouble, "Unknown: this device cannot reach the cooperative. `keyroute doctor` says why."}
	case !self.Admitted && self.Trouble != "":
		a.Answer = Answer{Trouble, "Unknown: this device is not admitted, so the laptops do not answer it."}
	case !self.Admitted:
		a.Answer = Answer{Trouble, "Unknown: this device is not admitted, so the laptops do not answer it. " +
			"A newcomer waits until enough members have run `keyroute vouch`."}
	case refused > a.LaptopsAwake:
		a.Answer = Answer{Trouble,
			fmt.Sprintf("Unknown: %s refused this device. It may have been revoked, or its member expelled: "+
				"ask a member to run `keyroute members`.",
				plural(refused, "laptop"))}
	case a.HomesAwake < layout.Copies-1:
		a.Answer = Answer{Trouble, count + " Nothing can be stored until more homes are awake."}
	case 2*a.LaptopsAwake <= a.Laptops:
		a.Answer = Answer{Notice, count + " With so many asleep, some requests will be refused."}
	default:
		a.Answer = Answer{Good, count}
	}
	return a
}

// sumRepair expects hosts to work side by side, so that the slowest sets the end.
func sumRepair(heard map[identity.Key]reply) (r Repair) {
	stalled := 0
	for _, host := range heard {
		w := host.Work
		r.Blocks, r.Bytes, r.Rate = r.Blocks+w.RepairBlocks, r.Bytes+w.RepairBytes, r.Rate+w.RepairRate
		r.ThirdCopies, r.Moving, r.Damaged = r.ThirdCopies+w.ThirdCopies, r.Moving+w.MovingBytes, r.Damaged+w.Damaged
		r.Waiting += w.Waiting
		r.Stranded = max(r.Stranded, w.Stranded)
		if w.RepairRate > 0 {
			r.Seconds = max(r.Seconds, (w.RepairBytes+w.RepairRate-1)/w.RepairRate)
		} else if w.RepairBytes > 0 {
			stalled++
		}
	}
	left := fmt.Sprintf("%s (%s) to copy", plural(r.Blocks, "block"), size(r.Bytes))
	switch {
	case len(heard) == 0:
		r.Answer = Answer{Notice, "Unknown: no laptop answered."}
	case r.Blocks > 0 && r.Seconds == 0:
		r.Answer = Answer{Notice, left + ". Too little has moved lately for an estimate."}
	case r.Blocks > 0:
		r.Answer = Answer{Notice, fmt.Sprintf("%s at %s/s: about %s left.", left, size(r.Rate), roughly(r.Seconds))}
		if stalled > 0 {
			r.Text += fmt.Sprintf(" That leaves out %s with too little progress lately.", plural(stalled, "laptop"))
		}
	case r.Stranded > 0:
		r.Answer = Answer{Notice, "The lists of some buckets' objects have yet to move off removed laptops. " +
			"Leave those running."}
	case r.Waiting > 0:
		r.Answer = Answer{Good, "No copying is due. Some blocks wait for laptops that are away, with two copies and rows or a spare copy."}
	case r.ThirdCopies > 0:
		r.Answer = Answer{Good, fmt.Sprintf("Nothing to repair. Awaiting a third copy: %s.",
			plural(r.ThirdCopies, "new block"))}
	default:
		r.Answer = Answer{Good, "Nothing to repair. A laptop that is only asleep needs none."}
	}
	return r
}

// qualify keeps the answer from speaking for laptops that did not answer. Each knows only its own work.
func (r *Repair) qualify(a Awake) {
	if a.LaptopsAwake > 0 && a.Level != Good && r.Level == Good {
		r.Answer = Answer{Notice, fmt.Sprintf("Unknown: only %d of %d laptops answered. Those have nothing to repair.",
			a.LaptopsAwake, a.Laptops)}
	}
}

// note adds what else repair has found.
func (r *Repair) note(homes []Home) {
	doubted := names(homes, func(l Laptop) bool { return l.Doubted })
	if r.Damaged > 0 || doubted != "" {
		r.lackCopies()
	}
	if away := names(homes, func(l Laptop) bool { return l.Gone && !l.AwayUntil.IsZero() }); away != "" {
		r.Text += " Away, as their keepers have said: " + away + "."
	}
	if gone := names(homes, func(l Laptop) bool { return l.Gone && l.AwayUntil.IsZero() }); gone != "" {
		r.Text += " Given up as lost: " + gone + "."
	}
	if r.Moving > 0 {
		r.Text += " " + size(r.Moving) + " is moving to other laptops."
	}
	if r.Damaged > 0 {
		r.Text += " Awaiting a good copy: " + plural(r.Damaged, "damaged block") + "."
	}
	if doubted != "" {
		r.Level, r.Text = Trouble, r.Text+" Claiming blocks that they cannot show: "+doubted+"."
	}
}

// lackCopies withdraws "nothing to repair", on which keepers switch laptops off.
func (r *Repair) lackCopies() {
	if r.Level == Good {
		r.Level, r.Text = Notice, "No copying is under way."
	}
}
