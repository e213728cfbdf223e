package reconfig

// A quorum allows for one disk that has gone back in time, and for none whose keeper has given their word. If more have,
// an acknowledged write may be left only on a seat that is away. No seat of the quorum can tell. But a device that saw the
// write can, and so can a standby that copied it. So a proposer asks those before it does without a seat.
//
// What they say is no proof, so it only has the change wait for the seats that are away. It stops no seats that have
// run throughout, nor any once all have answered or are lost.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A device has markPatience to answer, and so many are asked at once.
	markPatience, devicesAtOnce = 2 * time.Second, 256
	// hearingTime is how long a laptop that has started may take to reach the devices that are on.
	hearingTime = 15 * time.Second
	// markEpochs is how many epochs back a write's stamp may be from. No tombstone expires in so few.
	markEpochs = 8
)

var (
	errOldDisks = errors.New("the seats that answer lack a write, which one that is away may have")
	errUnheard  = errors.New("the members' devices have not yet had time to answer")
)

// trusted returns the seats that are away, if to do without them is to trust that disks have not gone back.
func (pr *attempt) trusted() (away []identity.Key) {
	old := pr.Config
	if old.Parked() || old.Start == nil { // it has acknowledged nothing in this release
		return nil
	}
	current, rebooted := 0, 0
	for _, v := range pr.reports.Voters(old) {
		switch {
		case v.Blank:
		case old.Live(v), v.Heir && !pr.reports[v.Seat.Key].OnWord:
			current++
		default:
			rebooted++
		}
	}
	if current >= old.Majority() || rebooted < 2 && !pr.restsOnWord() {
		return nil
	}
	return slices.DeleteFunc(old.Keys(), func(key identity.Key) bool {
		_, answers := pr.reports[key]
		return answers || pr.host.Lost(key)
	})
}

func (pr *attempt) restsOnWord() bool {
	return slices.ContainsFunc(pr.reports.Voters(pr.Config), func(v seat.Voter) bool {
		return v.Heir && pr.reports[v.Seat.Key].OnWord
	})
}

// askDevices adds to the marks that the contest remembers. One that has been heard counts even if its device then sleeps.
func (pr *attempt) askDevices(ctx context.Context) error {
	if len(pr.trusted()) == 0 {
		return nil
	}
	old := pr.Config
	devices, err := pr.users()
	if err != nil {
		return err
	}
	devices = append(devices, pr.otherDevices(devices)...)
	request := wire.MarksRequest{
		Successor: successor.Of(pr.host.Roster.Current()).ID, Partition: old.Partition, Epoch: old.Epoch - min(old.Epoch, markEpochs),
	}
	var (
		calls errgroup.Group
		mu    sync.Mutex
		heard = map[identity.Key][]wire.Mark{}
	)
	ctx, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	calls.SetLimit(devicesAtOnce)
	for _, device := range devices {
		calls.Go(func() error {
			marks, err := wire.Marks.Call(ctx, successor.Real(pr.host.Endpoint), rpc.Call{To: device, Class: pace.Index}, request)
			if errors.Is(err, rpc.ErrNotYet) || errors.Is(err, rpc.ErrNoMethod) { // it cannot say, however long the wait
				return nil
			}
			if err != nil && time.Since(pr.host.Started) >= hearingTime {
				pr.missed.Add(device, time.Now())
			}
			mu.Lock()
			defer mu.Unlock()
			if len(marks) > 0 {
				heard[device] = marks
			}
			return err
		})
	}
	silence := calls.Wait()
	c := pr.contests.lock(old.Partition)
	defer pr.contests.unlock()
	if c.marks == nil {
		c.marks = map[identity.Key][]wire.Mark{}
	}
	maps.Copy(c.marks, heard)
	if silence != nil && pr.restsOnWord() && time.Since(pr.host.Started) < hearingTime {
		return errUnheard
	}
	return nil
}

// users lists the devices of the members who own a bucket of the partition, or are its guests by name.
func (pr *attempt) users() (devices []identity.Key, _ error) {
	members := map[identity.Key]bool{}
	err := pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			for first := range tx.Items(bucket.Range) { // the policy, if there is one
				signed, _ := record.Decode(first.Body) // a release note has no body, and names nobody
				members[signed.Owner()] = true
				for _, grant := range signed.Record.Grants {
					members[grant.Member] = true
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

// vetDisks merges the frozen records, and fails if a device or a standby knows of a write that they lack.
func (pr *attempt) vetDisks(ctx context.Context, sources []seat.Seat) error {
	old, away := pr.Config, pr.trusted()
	if len(away) == 0 {
		return nil
	}
	if err := pr.gather(ctx, sources); err != nil {
		return err
	}
	witness, err := pr.deviceAhead()
	if err != nil {
		return err
	}
	if witness.IsZero() {
		witness = pr.standbyAhead(ctx)
	}
	if witness.IsZero() {
		return ctx.Err()
	}
	if len(pr.host.AwaitedWitnesses(old)) == 0 {
		pr.host.Log.Warn("a laptop's index seems to be an old copy, so some buckets wait for the laptops that are away",
			"partition", old.Partition, "says", witness.Short())
	}
	pr.host.AwaitWitnesses(old, away)
	return errOldDisks
}

// deviceAhead returns one that has a mark above this host's record, or zero.
func (pr *attempt) deviceAhead() (witness identity.Key, _ error) {
	heard := maps.Clone(pr.contests.lock(pr.Config.Partition).marks)
	pr.contests.unlock()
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
				witness = device
			}
		}
		return nil
	})
	return witness, err
}

// standbyAhead returns a host without a seat that has a write of this epoch above this host's record, or zero.
func (pr *attempt) standbyAhead(ctx context.Context) identity.Key {
	old := pr.Config
	compared := []record.Sum{{}, pr.host.Store.Status(old.Partition).Sum}
	for key, report := range pr.reports {
		if old.Has(key) || slices.Contains(compared, report.Sum) {
			continue
		}
		if pr.copier.IsAhead(ctx, key, old) {
			return key
		}
		compared = append(compared, report.Sum)
	}
	return identity.Key{}
}
