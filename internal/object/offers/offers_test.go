package offers

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAnOfferReachesOnlyItsGuestAndOutlastsRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		town, dir := indextest.New(t, indextest.Options{Homes: 3}), t.TempDir()
		emptyBoxes := func() {
			for _, h := range town.Hosts {
				h.Kill()
				h.Start()
				Hold(h.Endpoint, town.Roster)
			}
		}
		device := func(name string) *Service {
			g := town.Gateway(name)
			return New(Config{
				File: filepath.Join(dir, name), Member: g.Member, Eras: seal.OneEra(g.Member),
				Endpoint: g.Endpoint, Roster: town.Roster, Log: slog.Default(),
			})
		}
		runBriefly := func(s *Service) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			s.Run(ctx)
		}
		hears := func(name string, offers ...bucket.Offer) {
			t.Helper()
			if got := received(t.Context(), device(name)); !slices.Equal(got, offers) {
				t.Fatalf("%s is offered %v, want %v", name, got, offers)
			}
		}
		emptyBoxes()
		ann, bob, eve := device("ann"), device("bob"), device("eve")
		offer := bucket.Offer{Bucket: index.Bucket{Owner: ann.Member.Key()}, Name: "wedding"}
		ann.Send(offer, bob.Member.Key())
		runBriefly(ann)
		eve.Send(bucket.Offer{Bucket: offer.Bucket, Name: "a false name"}, bob.Member.Key())
		runBriefly(eve)
		hears("bob", offer)
		hears("eve")

		emptyBoxes()
		hears("bob")
		runBriefly(device("ann"))
		hears("bob", offer)

		if err := bob.Decline(t.Context(), offer.Bucket); err != nil {
			t.Fatal(err)
		}
		runBriefly(ann)
		hears("bob")
		ann.Send(offer, bob.Member.Key())
		runBriefly(ann)
		hears("bob", offer)

		for i := range byte(20) {
			ann.Send(bucket.Offer{Bucket: index.Bucket{Owner: ann.Member.Key(), Salt: [16]byte{i + 1}}}, bob.Member.Key())
		}
		runBriefly(ann)
		if got := received(t.Context(), bob); len(got) != 21 {
			t.Errorf("%d of 21 buckets are offered", len(got))
		}
	})
}

func TestOneMemberCannotCrowdOutAnothersNote(t *testing.T) {
	var b box
	ann, bob, eve := identity.Key{1}, identity.Key{2}, identity.Key{3}
	b.add(heldNote{from: ann, note: note{To: bob, Era: 7}})
	for i := range 2 * maxFromOne {
		b.add(heldNote{from: eve, note: note{To: identity.Key{4, byte(i), byte(i >> 8)}}})
		b.add(heldNote{from: eve, note: note{To: bob, About: index.BucketID{byte(i), byte(i >> 8)}}})
	}
	if notes := b.notesFor(bob); len(b.notes) != maxFromOne+1 || len(notes) != maxForOne || notes[0].Era != 7 {
		t.Errorf("%d notes are held, and %d of them for Bob", len(b.notes), len(notes))
	}
}

func received(ctx context.Context, s *Service) []bucket.Offer {
	s.Ask(ctx, 0)
	return s.Received()
}
