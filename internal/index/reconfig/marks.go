package reconfig

// If every disk that had a write has been put back, no seat is left to wait for. Only a device that saw the write can tell, and
// to wait for all of those would let one tablet in a drawer stop its owner's buckets after each power cut. So a change without
// proof asks the devices that are on for their marks, and goes by each that has seen more.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A device has devicePatience to answer, and so many are asked at once.
	devicePatience, devicesAtOnce = 2 * time.Second, 256
	// markEpochs is how many epochs back a write's stamp may be from. No tombstone expires in so few.
	markEpochs = 8
	// hearingTime is how long a laptop that has started may take to reach the others that are on.
	hearingTime = 15 * time.Second
)

// askDevices adds to the marks that the contest remembers. One that has been heard counts even if its device then sleeps.
func (pr *attempt) askDevices(ctx context.Context) error {
	devices, err := pr.users()
	if err != nil {
		return err
	}
	heard := pr.askMarks(ctx, append(devices, pr.otherDevices(devices)...), pr.earliestMark())
	c := pr.contests.lock(pr.Config.Partition)
	defer pr.contests.unlock()
	if c.marks == nil {
		c.marks = map[identity.Key][]wire.Mark{}
	}
	maps.Copy(c.marks, heard)
	return nil
}

// earliestMark is the first epoch whose writes the change may have lost.
func (pr *attempt) earliestMark() uint64 { return pr.Config.Epoch - min(pr.Config.Epoch, markEpochs) }

// askMarks returns those of the devices that answer, from an epoch on.
func (pr *attempt) askMarks(ctx context.Context, devices []identity.Key, from uint64) map[identity.Key][]wire.Mark {
	request := wire.MarksRequest{Successor: successor.Of(pr.host.Roster.Current()).ID, Partition: pr.Config.Partition, Epoch: from}
	heard := askEach(ctx, pr.host, wire.Marks, devices, request)
	for _, device := range devices {
		if _, answered := heard[device]; !answered && time.Since(pr.host.Started) >= hearingTime {
			pr.missed.Add(device, time.Now())
		}
	}
	return heard
}

// askEach calls members' devices, and returns the replies of those that answer in time.
func askEach[Q, A any](ctx context.Context, host *local.Host, method rpc.Typed[Q, A], devices []identity.Key, request Q) map[identity.Key]A {
	var (
		calls errgroup.Group
		mu    sync.Mutex
		heard = map[identity.Key]A{}
	)
	ctx, cancel := context.WithTimeout(ctx, devicePatience)
	defer cancel()
	calls.SetLimit(devicesAtOnce)
	for _, device := range devices {
		calls.Go(func() error {
			if reply, err := method.Call(ctx, successor.Real(host.Endpoint), rpc.Call{To: device, Class: pace.Index}, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				heard[device] = reply
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return heard
}

// objections returns those of the next epoch. It adds one for each device whose marks the merged records lack.
// It fails instead while a host is away that may bring those writes back.
func (pr *attempt) objections(ctx context.Context, sources []seat.Seat) (seat.Objections, error) {
	objections, heard := pr.Config.Objections.Without(pr.withdrawn), pr.heardMarks()
	if len(heard) == 0 {
		return objections, nil
	}
	if err := pr.gather(ctx, sources); err != nil {
		return nil, err
	}
	ahead, err := pr.devicesAhead(heard)
	if err != nil || len(ahead) == 0 {
		return objections, err
	}
	if err := pr.waitFor(pr.unheard(pr.reports)); err != nil {
		return nil, err
	}
	if pr.host.Roster.Current().Level() < level.Fourth { // no epoch can list an objection
		return objections, nil
	}
	for _, device := range ahead {
		pr.host.Log.Warn("a device has seen a version that no laptop has, so its buckets refuse requests",
			"partition", pr.Config.Partition, "device", device.Short())
		objections = objections.With(seat.Objection{Device: device, From: pr.earliestMark()})
	}
	return objections, nil
}

// endsObjection reports whether a device no longer objects, as when its owner has had it forget its marks. It may wait for
// devices, so it is only for a change that nothing else calls for.
func (pr *attempt) endsObjection(ctx context.Context, planned []seat.Seat) bool {
	if !pr.Review || !pr.Planner.Enough(planned) {
		return false
	}
	for _, objection := range pr.Config.Objections {
		if _, admitted := pr.host.Roster.Current().Device(objection.Device); admitted {
			heard := pr.askMarks(ctx, []identity.Key{objection.Device}, objection.From)
			if ahead, err := pr.devicesAhead(heard); len(heard) == 0 || len(ahead) > 0 || err != nil {
				continue
			}
		}
		pr.withdrawn = append(pr.withdrawn, objection.Device)
	}
	pr.Furthers = len(pr.withdrawn) > 0
	return pr.Furthers
}

// users lists the devices of the members who own a bucket of the partition, or are its guests by name.
func (pr *attempt) users() (devices []identity.Key, _ error) {
	members := map[identity.Key]bool{}
	err := pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			for first := range tx.Items(bucket.Range) { // the policy, if there is one
				if signed, err := record.Decode(first.Body); err == nil { // a release note has no body, and names nobody
					members[signed.Owner()] = true
					for _, grant := range signed.Record.Grants {
						members[grant.Member] = true
					}
				}
				break
			}
		}
		return nil
	})
	for _, device := range pr.host.Roster.Current().Gateways() {
		if members[device.Member] {
			devices = append(devices, device.Key)
		}
	}
	return devices, err
}

// otherDevices lists the rest, if all can be asked at once. An old disk lacks the buckets and the guests that are newer
// than it. One that has just failed to answer is left out, or hundreds of empty partitions would each wait for it.
func (pr *attempt) otherDevices(users []identity.Key) (others []identity.Key) {
	all := pr.host.Roster.Current().Gateways()
	if len(all) > devicesAtOnce {
		return nil
	}
	for _, device := range all {
		if missed, _ := pr.missed.Peek(device.Key); time.Since(missed) >= hearingTime && !slices.Contains(users, device.Key) {
			others = append(others, device.Key)
		}
	}
	return others
}

func (pr *attempt) heardMarks() map[identity.Key][]wire.Mark {
	defer pr.contests.unlock()
	return maps.Clone(pr.contests.lock(pr.Config.Partition).marks)
}

// devicesAhead lists those that have a mark above this host's record.
func (pr *attempt) devicesAhead(heard map[identity.Key][]wire.Mark) (ahead []identity.Key, _ error) {
	err := pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error {
		lacks := func(m wire.Mark) bool {
			if tx.Get(m.Key).Stamp.Compare(m.Stamp) >= 0 {
				return false
			}
			policy, _ := record.Decode(tx.Get(record.Key{Bucket: m.Key.Bucket}).Body) // there may be none
			return m.Stamp.Counter >= policy.Record.Floor                             // or it has gone with its bucket
		}
		for device, marks := range heard {
			if slices.ContainsFunc(marks, lacks) {
				ahead = append(ahead, device)
			}
		}
		return nil
	})
	return ahead, err
}
