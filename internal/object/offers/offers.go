package offers

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	purpose = "keyroute bucket offer v1"
	// boxes is how many laptops hold a member's notes. With two thirds asleep, all of them are once in 650 times.
	boxes    = 16
	callWait = 3 * time.Second
	// A note is left again soon if few laptops took it, and otherwise for those that have restarted or woken.
	soon, seldom = time.Minute, 6 * time.Hour
	enoughCopies = 3
	// Each note waits for laptops that sleep, so those of one bucket are left for so many guests at once.
	guestsAtOnce = 8
)

// letter is an offer to one member.
type letter struct {
	Offer bucket.Offer `cbor:"1,keyasint"`
	To    identity.Key `cbor:"2,keyasint"`
	Sent  int64        `cbor:"3,keyasint"` // in milliseconds; it tells a new offer from one that was declined
}

// signed is what a note seals. Without the owner's signature, a laptop could give a bucket a false name.
type signed struct {
	Letter    letter             `cbor:"1,keyasint"`
	Signature identity.Signature `cbor:"2,keyasint"`
}

// memory is what a device keeps on its disk.
type memory struct {
	Sent     []letter `cbor:"1,keyasint,omitempty"`
	Declined []letter `cbor:"2,keyasint,omitempty"`
}

// Config is what a Service is built from.
type Config struct {
	File     string
	Member   identity.Secret
	Eras     seal.Eras
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Log      *slog.Logger
}

// Service sends and receives the offers of one member, on one device.
type Service struct {
	Config
	sent chan struct{}

	mu sync.Mutex
	memory
	received []letter // at the last asking
	asked    time.Time
}

// New reads the device's file. One that is missing or damaged costs only reminders.
func New(c Config) *Service {
	s := &Service{Config: c, sent: make(chan struct{}, 1)}
	_, _ = statefile.Load(c.File, &s.memory)
	return s
}

// remember adds letters about one bucket to one of the memory's lists, in place of any to the same guests.
func (s *Service) remember(list *[]letter, letters ...letter) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	outdated := func(old letter) bool {
		replaces := func(l letter) bool { return old.To == l.To && old.Offer.Bucket == l.Offer.Bucket }
		return slices.ContainsFunc(letters, replaces) || old.age() > 2*noteLife
	}
	*list = append(slices.DeleteFunc(*list, outdated), letters...)
	return statefile.Save(s.File, s.memory)
}

func (s *Service) recall(list *[]letter) []letter {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(*list)
}

func (l letter) age() time.Duration { return time.Since(time.UnixMilli(l.Sent)) }

// Send has Run tell members of a bucket that has been shared with them.
func (s *Service) Send(offer bucket.Offer, to ...identity.Key) {
	letters := make([]letter, len(to))
	for i, guest := range to {
		letters[i] = letter{Offer: offer, To: guest, Sent: time.Now().UnixMilli()}
	}
	err := s.remember(&s.Sent, letters...)
	if err != nil {
		s.Log.Warn("a guest will be told of a shared bucket only while this node runs", "error", err)
	}
	wake.Signal(s.sent)
}

// Run leaves this device's notes with the laptops, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		rest := seldom
		// A full box drops the note that was left first. So the newest go at once, and then last.
		rounds := inRounds(s.recall(&s.Sent))
		if len(rounds) > 1 {
			rounds = slices.Insert(rounds, 0, rounds[len(rounds)-1])
		}
		for _, round := range rounds {
			if len(s.sent) > 0 { // a new letter goes first
				break
			}
			if !s.leaveAll(ctx, round) {
				rest = soon
			}
		}
		wake.AfterOr(ctx, rest, s.sent)
	}
	return nil
}

// inRounds puts letters that follow each other and are about one bucket together. It leaves out those that are too old.
func inRounds(letters []letter) (rounds [][]letter) {
	for _, l := range letters {
		switch last := len(rounds) - 1; {
		case l.age() >= noteLife:
		case last >= 0 && rounds[last][0].Offer.Bucket == l.Offer.Bucket:
			rounds[last] = append(rounds[last], l)
		default:
			rounds = append(rounds, []letter{l})
		}
	}
	return rounds
}

// leaveAll is leave for letters to different guests.
func (s *Service) leaveAll(ctx context.Context, letters []letter) bool {
	var leaving errgroup.Group
	var tooFew atomic.Bool
	leaving.SetLimit(guestsAtOnce)
	for _, l := range letters {
		leaving.Go(func() error {
			if !s.leave(ctx, l) {
				tooFew.Store(true)
			}
			return nil
		})
	}
	_ = leaving.Wait() // none returns an error
	return !tooFew.Load()
}

// leave reports whether it is done with a letter for now.
func (s *Service) leave(ctx context.Context, l letter) bool {
	era, key := s.Eras.Of(l.To)
	sealed, err := seal.WrapTo(key, purpose, codec.Marshal(signed{l, s.Member.Sign(purpose, codec.Marshal(l))}))
	if err != nil || !s.Roster.Current().IsMember(l.To) {
		return true
	}
	n := note{To: l.To, About: l.Offer.Bucket.ID(), Era: era, Sealed: sealed}
	return len(callBoxes(ctx, s, l.To, leaveNote, n)) >= enoughCopies
}

// callBoxes returns the replies of those of a member's laptops that answer.
func callBoxes[Request, Reply any](
	ctx context.Context, s *Service, member identity.Key, method rpc.Typed[Request, Reply], request Request,
) (replies []Reply) {
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	for _, laptop := range roster.Rendezvous(s.Roster.Current().Hosts(), member, boxes) {
		calls.Go(func() {
			reply, err := method.Call(ctx, s.Endpoint, rpc.Call{To: laptop, Class: pace.Index}, request)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies = append(replies, reply)
			}
		})
	}
	calls.Wait()
	return replies
}

// letters returns the latest for each bucket, the newest first.
func (s *Service) letters(ctx context.Context) []letter {
	latest := map[index.Bucket]letter{}
	opened := map[string]bool{}
	for _, n := range slices.Concat(callBoxes(ctx, s, s.Member.Key(), fetchNotes, struct{}{})...) {
		if opened[string(n.Sealed)] {
			continue
		}
		l, err := s.open(n)
		opened[string(n.Sealed)] = err == nil
		if err == nil && l.Sent > latest[l.Offer.Bucket].Sent {
			latest[l.Offer.Bucket] = l
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b letter) int { return cmp.Compare(b.Sent, a.Sent) })
}

var errForged = errors.New("the note is not from the bucket's owner to this member")

func (s *Service) open(n note) (letter, error) {
	secret, err := s.Eras.Secret(n.Era)
	if err != nil {
		return letter{}, err
	}
	plain, err := seal.UnwrapWith(secret, purpose, n.Sealed)
	if err != nil {
		return letter{}, err
	}
	var content signed
	if err := codec.Unmarshal(plain, &content); err != nil {
		return letter{}, err
	}
	l := content.Letter
	if l.To != s.Member.Key() || !l.Offer.Bucket.Owner.Verify(purpose, codec.Marshal(l), content.Signature) {
		return letter{}, errForged
	}
	l.Offer.Link = nil // which an offer by name does not need
	return l, nil
}

// Ask fetches the member's notes from the laptops, unless it has done so within some time.
func (s *Service) Ask(ctx context.Context, within time.Duration) {
	s.mu.Lock()
	isFresh := time.Since(s.asked).Abs() < within
	s.mu.Unlock()
	if isFresh {
		return
	}
	letters := s.letters(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil {
		s.received, s.asked = letters, time.Now().Round(0) // by the wall clock, which also counts sleep
	}
}

// Received lists the offers that the last Ask has found, and that this device has not declined. Some may have been
// accepted, or ended, since.
func (s *Service) Received() (offers []bucket.Offer) {
	declined := s.recall(&s.Declined)
	for _, l := range s.recall(&s.received) {
		if !slices.Contains(declined, l) {
			offers = append(offers, l.Offer)
		}
	}
	return offers
}

// Decline hides a bucket's offer on this device, until its owner sends another.
func (s *Service) Decline(ctx context.Context, id index.Bucket) error {
	for _, l := range s.letters(ctx) {
		if l.Offer.Bucket == id {
			return s.remember(&s.Declined, l)
		}
	}
	return errors.New("no laptop that has that offer answers just now")
}
