package host

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// noteCost is about the bytes of one release note.
	noteCost = 64
	// A write waits usagePatience for their answers. Those that refuse it are asked for again after usageLife.
	usagePatience, usageLife = time.Second, 5 * time.Second
	// Guests' records, up to one part in guestsRebate of the bound, do not count against the owner's own writes. A guest
	// could otherwise stop them all.
	guestsRebate = 4
	// Once a member's tombstones take one part in idleShare of the bound, each device may write only a few that delete
	// nothing.
	idleShare = 4
	// Versions may be filed for one part in tidyingShare past the bound, as some must be before they can be deleted.
	tidyingShare = 2
	// watchedOwners bounds the answers that are remembered.
	watchedOwners = 256
)

// quotas is what a host remembers, for one run, to keep owners within their quotas.
type quotas struct {
	naming  quota.Allowances // by writer; see mayName
	locking quota.Allowances // by device; see fitsPast
	idling  quota.Allowances // by device; see fits
	cutting quota.Allowances // by device; see cut
	fencing quota.Allowances // likewise
	fellows *lru.Cache[ownerIn, fellowUsage]
}

type ownerIn struct {
	owner     identity.Key
	partition uint16
}

// fellowUsage is an owner's bytes here and at the other seats, as they were at one time.
type fellowUsage struct {
	here, elsewhere int64
	at              time.Time
}

func newQuotas() *quotas {
	q := &quotas{}
	q.fellows, _ = lru.New[ownerIn, fellowUsage](watchedOwners) // fails only for a size below one
	return q
}

func (s *Server) handleUsage() {
	wire.Usage.Handle(s.Endpoint, func(_ context.Context, _, owner identity.Key) (usage int64, err error) {
		err = s.Store.View(0, func(tx *store.Tx) error { usage = tx.Usage(owner); return nil })
		return usage, err
	})
}

// usageElsewhere estimates an account's bytes at the second fullest of the other seats, given those here.
//
// Catch-up hands the others whatever one seat takes, so the emptiest must not decide alone. Nor may the
// fullest, which could be lying.
func (r *request) usageElsewhere(ctx context.Context, owner identity.Key, here int64) int64 {
	if here < quota.Smallest/quota.Steps {
		return 0
	}
	bound, key := quota.Records(r.Roster.Current()), ownerIn{owner, r.partition}
	last, _ := r.quotas.fellows.Get(key)
	estimate := last.elsewhere + here - last.here
	if max(here-last.here, last.here-here) < bound/quota.Steps && (estimate+record.MaxSize < bound || time.Since(last.at) < usageLife) {
		return estimate
	}
	ctx, cancel := context.WithTimeout(ctx, usagePatience)
	defer cancel()
	seats := r.Store.Status(r.partition).Config.Keys()
	usages := make([]int64, max(len(seats), 2))
	var asking sync.WaitGroup
	for i, seat := range seats {
		if seat != r.Self.Key {
			asking.Go(func() {
				usages[i], _ = local.Call(ctx, r.Host, wire.Usage, rpc.Call{To: seat, Class: pace.Index}, owner)
			})
		}
	}
	asking.Wait()
	slices.Sort(usages)
	last = fellowUsage{here: here, elsewhere: min(usages[len(usages)-2], 2*bound), at: time.Now()}
	r.quotas.fellows.Add(key, last)
	return last.elsewhere
}

// fits reports whether there is room, here and elsewhere, for a gateway's new record. elsewhere is of its account.
//
// A write that adds nothing always fits. A deletion, or a change of policy such as a revocation, can be a
// little larger than what it replaces, so those get twice the quota. They cannot be free, as seats cannot
// tell a true one from padding. Each new object may become a tombstone, so a member who has written very many
// of those must wait for some to expire.
func (r *request) fits(tx *store.Tx, item record.Item, signed record.Signed, elsewhere int64) bool {
	if r.Crowded.Load() && r.Store.Cramped() { // the last of a full disk is for changes of seats, so that reads go on
		return false
	}
	if !r.mayName(signed.Writer, len(signed.Record.Uploads)) {
		return false
	}
	old := tx.Get(item.Key)
	growth := store.Cost(item) - store.Cost(old)
	if growth <= 0 && !revives(old, signed) || old.Stamp.Compare(item.Stamp) >= 0 {
		return true
	}
	bound, used := quota.Records(r.Roster.Current()), max(tx.Usage(store.Account(item, signed)), elsewhere)
	switch {
	case item.Key.Name == record.PolicyName && !old.Stamp.IsZero():
		return used+growth <= 2*bound
	case signed.Record.Entry.Deleted:
		if used+tx.Usage(signed.Owner())+growth > 2*bound {
			return false
		}
		// Any access key can delete keys that do not exist. That must not use up the room for deleting those that do.
		if !deletesNothing(old, item, signed) {
			return true
		}
		bound = quota.Fitting(r.Roster.Current(), tx.State().Config.Keys())
		return used <= bound/idleShare || r.quotas.idling.Spend(r.from, growth, bound/quota.Steps, r.Generation())
	case signed.Record.Tidies:
		return used+growth <= bound+bound/tidyingShare
	case revives(old, signed):
		growth = store.Cost(item)
	}
	if signed.Permit == nil {
		used -= min(tx.Usage(store.Guests(signed.Owner())), bound/guestsRebate)
	}
	return !r.Crowded.Load() && used+growth <= bound && tx.Usage(store.Deletions(signed.Writer)) <= bound+bound/2
}

// deletesNothing reports whether a record is a tombstone that frees no room.
func deletesNothing(old, item record.Item, signed record.Signed) bool {
	return signed.Record.Entry.Deleted && !tidies(old, signed) && !item.Key.Name.Guarded() && !deletesLive(old, item, signed)
}

// revives reports whether an object takes the place of a tombstone, which frees nothing in the owner's account.
func revives(old record.Item, signed record.Signed) bool {
	was, _ := record.Decode(old.Body)
	return was.Record.Entry.Deleted && !signed.Record.Entry.Deleted && old.Key.Name != record.PolicyName
}

// mayName spends part of a writer's allowance of uploads. Each may become a release note, which has no owner
// and lasts two generations. The allowance is a quota's worth of notes, and refills in that time.
func (s *Server) mayName(writer identity.Key, uploads int) bool {
	return uploads == 0 || s.quotas.naming.Spend(writer, int64(uploads), quota.Records(s.Roster.Current())/noteCost, 2*s.Generation())
}
