package fence

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A host asks waveSize others at once, and so many more after each waveGap without their answers.
	waveSize, waveGap = 4, 300 * time.Millisecond
	// askSleepers is how often it asks one that is said to sleep, which may be slander.
	askSleepers = 30 * time.Second
	// taughtAtOnce is how many epochs are settled with one host at once.
	taughtAtOnce = 16
)

// askAgain ends well within answerLife, so that the answers of all who are awake count at one time.
var askAgain = budget.Backoff{First: waveGap, Max: answerLife / 2}

// peer is this host's dealings with another. Fence.mu guards it.
type peer struct {
	roll              wire.Roll
	answered, asked   time.Time // when roll, and the latest call, were asked for
	pause             time.Duration
	calling, teaching bool
}

// Serve registers the handler. backed is called when a partition's rescue has become so.
func (f *Fence) Serve(epochs Epochs, backed func(p uint16)) {
	f.epochs, f.backed = epochs, backed
	wire.Muster.Handle(f.Endpoint, func(_ context.Context, from identity.Key, q wire.MusterRequest) (roll wire.Roll, err error) {
		if q.Ping {
			return roll, nil
		}
		// A removed laptop can hold no hearing, and an ailing one cannot store the finding. So they take a host's word.
		caller, _ := f.Roster.Current().Device(from)
		ailing := f.Ailing()
		roll.Trusting = caller.IsHost() && (ailing || f.Removed())
		roll.Forgotten = f.Store.Forgotten() // before the rescues, which it may be learning
		// In this order, a lease that is given without a rescue is listed with it.
		if q.Lease && caller.IsHost() && !ailing {
			if roll.Lease, err = f.promises.give(from, f.term()); err != nil {
				return wire.Roll{}, err
			}
		}
		if roll.Rescues = f.Rescues(); !ailing && (q.Leases || len(roll.Rescues) > 0) {
			if roll.Leases, err = f.promises.left(); err != nil {
				return wire.Roll{}, err
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.checkTouch()
		for p := range uint16(record.Partitions) {
			if roll.Trusting && q.Rescues[p] > roll.Rescues[p] {
				f.sure.Remove(p)
				f.dropLeases()
				f.doubt()
			}
			if f.sure.Has(p) && f.known[p] == roll.Rescues[p] {
				roll.Sure.Add(p)
			}
			if c := f.covers[p]; c.own && c.rescues == roll.Rescues[p] && age(c.since) < answerLife {
				roll.Leased.Add(p)
			}
		}
		if ailing {
			return wire.Roll{Trusting: roll.Trusting, Ailing: true}, nil
		}
		return roll, nil
	})
}

// ask calls those of the hosts that are due, the first ones first. With all, it spares neither calls nor sleepers.
// It reports whether some had to wait for the next wave. It needs f.mu.
func (f *Fence) ask(keys []identity.Key, all bool) (more bool) {
	room := waveSize
	for _, peer := range f.peers {
		if peer.calling && time.Since(peer.asked) < waveGap {
			room--
		}
	}
	// Those whose answer would still count come last. A slow host would otherwise ask the first few for ever, and never hear half.
	var unasked, asked []identity.Key
	for _, key := range keys {
		if f.peers[key] == nil {
			f.peers[key] = &peer{}
		}
		if age(f.peers[key].asked) < answerLife {
			asked = append(asked, key)
		} else {
			unasked = append(unasked, key)
		}
	}
	for _, sleepers := range []bool{false, true} {
		for _, key := range slices.Concat(unasked, asked) {
			peer := f.peers[key]
			pause := peer.pause
			if sleepers && !all {
				pause = askSleepers
			}
			switch {
			case f.Jury.Asleep(key) != sleepers || peer.calling:
			case age(peer.asked) < pause:
				more = more || pause-age(peer.asked) < quietGap/2
			case room <= 0 && !all:
				more = true
			default:
				if age(peer.asked) >= 2*answerLife {
					peer.pause = 0
				}
				room, peer.calling, peer.asked, peer.pause = room-1, true, time.Now(), askAgain.Next(peer.pause)
				f.Tasks.Go(func(ctx context.Context) { f.muster(ctx, key, peer) })
			}
		}
	}
	return more
}

func (f *Fence) muster(ctx context.Context, key identity.Key, peer *peer) {
	limited, cancel := context.WithTimeout(ctx, answerLife)
	defer cancel()
	ours := f.Rescues()
	roll, err := wire.Muster.Call(limited, f.Endpoint, rpc.Call{To: key, Class: pace.Index}, wire.MusterRequest{Rescues: ours})
	f.mu.Lock()
	defer f.mu.Unlock()
	for p, r := range f.fresh {
		if err == nil && ours[p] == r.count {
			r.told[key] = roll.Rescues[p] >= r.count || roll.Trusting
		}
	}
	if peer.calling = false; err != nil || roll.Ailing {
		return
	}
	peer.roll, peer.answered = roll, peer.asked
	wake.Signal(f.wake)
	if !peer.teaching {
		peer.teaching = true
		f.Tasks.Go(func(ctx context.Context) {
			f.agree(ctx, key, roll.Rescues)
			f.mu.Lock()
			defer f.mu.Unlock()
			peer.teaching = false
		})
	}
}

// agree teaches a host the rescues of this one's seats, and learns those that it has missed itself.
func (f *Fence) agree(ctx context.Context, with identity.Key, theirs wire.Rescues) {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(taughtAtOnce)
	_, admitted := f.Roster.Current().Device(with)
	forgotten := wire.PartitionSet(f.Store.Forgotten())
	for _, stocked := range []bool{true, false} {
		for p := range uint16(record.Partitions) {
			st := f.Store.Status(p)
			ours, seated := st.Config.Rescues(), st.Config.Has(f.Self.Key)
			if !admitted || stocked != (st.Sum.Count > 0) || theirs[p] == ours || ctx.Err() != nil {
				continue
			}
			if theirs[p] > ours && (seated || stocked || forgotten.Has(p)) || theirs[p] < ours && seated && slices.Contains(f.concerned(st.Config), with) {
				group.Go(func() error { f.epochs.Teach(ctx, with, p, st.Chain); return nil })
			}
		}
	}
	_ = group.Wait() // none fails
}
