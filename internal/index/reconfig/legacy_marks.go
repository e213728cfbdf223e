package reconfig

// Below level 4 no epoch can leap, so a proposer that does without a seat can only look for signs of old disks. A device that
// saw a write can show one, and so can a standby that copied it. What they say is no proof, so it only has the change wait for
// the seats that are away.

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
	// markEpochs is how many epochs back a write's stamp may be from. No tombstone expires in so few.
	markEpochs = 8
)

var errOldDisks = errors.New("the seats that answer may lack a write, which one that is away has")

// trusted returns the seats that are away, if to do without them is to trust that several disks have not gone back.
func (pr *attempt) trusted() (away []identity.Key) {
	old, voters := pr.Config, pr.reports.Voters(pr.Config)
	rebooted := slices.DeleteFunc(slices.Clone(voters), func(v seat.Voter) bool { return v.Blank || v.Heir || old.Live(v) })
	if len(rebooted) < 2 {
		return nil
	}
	return pr.absent(voters)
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
	ctx, cancel := context.WithTimeout(ctx, devicePatience)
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
			return nil
		})
	}
	_ = calls.Wait() // none fails
	c := pr.contests.lock(old.Partition)
	defer pr.contests.unlock()
	if c.marks == nil {
		c.marks = map[identity.Key][]wire.Mark{}
	}
	maps.Copy(c.marks, heard)
	return nil
}

// users lists the devices of the members who own a bucket of the partition, or are its guests by name.
func (pr *attempt) users() (devices []identity.Key, _ error) {
	guests, err := pr.guests()
	for owner, grants := range guests {
		for _, grant := range append(grants, record.Grant{Member: owner}) {
			devices = append(devices, pr.devicesOf(grant.Member)...)
		}
	}
	slices.SortFunc(devices, identity.Key.Compare)
	return slices.Compact(devices), err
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
