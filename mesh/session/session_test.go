package session

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/wire"
)

func local(seed byte) *Local {
	l, err := NewLocal(identity.FromSeed([32]byte{seed}), rand.Reader)
	if err != nil {
		panic(err)
	}
	return l
}

func pair(t interface{ Fatal(...any) }) (a, b *Session) {
	alice, bob := local(1), local(2)
	attempt, _ := alice.Initiate(bob.key, 10, []byte("early"))
	offer, err := bob.Read(attempt.Packet)
	if err != nil || offer.Key != alice.key || string(offer.Frames) != "early" || len(attempt.Packet) != InitOverhead+5 {
		t.Fatal(offer, err)
	}
	b, response, _ := offer.Accept(20, []byte("reply"))
	forged := bytes.Clone(response)
	forged[len(forged)-1]++
	if _, _, err := attempt.Finish(forged); err == nil {
		t.Fatal("a changed Response is accepted")
	}
	a, frames, err := attempt.Finish(response)
	if err != nil || string(frames) != "reply" || a.Remote != 20 || b.Remote != 10 {
		t.Fatal(frames, err)
	}
	return a, b
}

func seal(s *Session, text string) []byte {
	return s.Seal(append(Begin(make([]byte, wire.MaxPacket)), text...))
}

func TestChangedOrReflectedPacketsAreRefused(t *testing.T) {
	a, b := pair(t)
	packet := seal(a, "secret")
	if _, err := a.Open(bytes.Clone(packet)); err == nil || bytes.Contains(packet, []byte("secret")) {
		t.Fatal("the packet is readable by the wrong end")
	}
	for i := 5; i < len(packet); i++ {
		changed := bytes.Clone(packet)
		changed[i] ^= 0x40
		if _, err := b.Open(changed); err == nil {
			t.Fatalf("byte %d is not protected", i)
		}
	}
	if frames, err := b.Open(packet); string(frames) != "secret" {
		t.Fatal(err)
	}
}

func TestClaimedKeyMustBeProved(t *testing.T) {
	mallory, bob := local(3), local(2)
	mallory.key = local(1).key
	attempt, _ := mallory.Initiate(bob.key, 1, nil)
	if _, err := bob.Read(attempt.Packet); !errors.Is(err, ErrForged) {
		t.Fatal(err)
	}
	if _, err := local(4).Read(attempt.Packet); !errors.Is(err, ErrAuthentication) {
		t.Fatal(err)
	}
}

func TestEachPacketInTheWindowIsAcceptedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := pair(t)
		seen, newest := map[uint32]bool{}, uint32(0)
		for _, n := range rapid.SliceOf(rapid.Uint32Range(1, 3*window)).Draw(t, "counters") {
			a.sent = n - 1
			_, err := b.Open(seal(a, ""))
			newest = max(newest, n)
			if want := !seen[n] && newest-n < window; want != (err == nil) {
				t.Fatalf("packet %d after %d: %v", n, newest, err)
			}
			seen[n] = true
		}
	})
}

func FuzzHandshake(f *testing.F) {
	alice, bob := local(1), local(2)
	first, _ := alice.Initiate(bob.key, 1, nil)
	f.Add(first.Packet)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if offer, err := bob.Read(packet); err == nil && offer.Key != alice.key {
			t.Fatal("an Init from nobody is accepted")
		}
		attempt, _ := alice.Initiate(bob.key, 1, nil)
		if _, _, err := attempt.Finish(packet); err == nil {
			t.Fatal("a Response from nobody is accepted")
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	alice, bob := local(1), local(2)
	for b.Loop() {
		attempt, _ := alice.Initiate(bob.key, 1, nil)
		offer, _ := bob.Read(attempt.Packet)
		_, response, _ := offer.Accept(2, nil)
		attempt.Finish(response)
	}
}

func TestAResponseWithALowOrderKeyDoesNotSpoilTheAttempt(t *testing.T) {
	alice, bob := local(1), local(2)
	attempt, _ := alice.Initiate(bob.key, 10, nil)
	offer, _ := bob.Read(attempt.Packet)
	_, response, _ := offer.Accept(20, nil)
	if _, _, err := attempt.Finish(make([]byte, len(response))); err == nil {
		t.Fatal("a Response of zeros is accepted")
	}
	if _, _, err := attempt.Finish(response); err != nil {
		t.Fatal(err)
	}
}

func TestARestForgetsNoKeyAndNoPacket(t *testing.T) {
	a, b := pair(t)
	first := seal(a, "one")
	b.Open(bytes.Clone(first))
	a.Rest()
	b.Rest()
	if _, err := b.Open(first); !errors.Is(err, ErrReplay) {
		t.Error("a replay after a rest:", err)
	}
	if frames, err := b.Open(seal(a, "two")); string(frames) != "two" {
		t.Error(err)
	}
}

func TestAFoldedSessionAcceptsNoPacketTwiceAndReusesNoNonce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := pair(t)
		var old [][]byte
		for range rapid.IntRange(0, 1100).Draw(t, "packets") {
			old = append(old, seal(a, "old"))
			if _, err := b.Open(bytes.Clone(old[len(old)-1])); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := a.Open(seal(b, "before")); err != nil {
			t.Fatal(err)
		}
		folded := b.Fold()
		if seal(b, "stale") != nil {
			t.Fatal("a session still seals after it was folded")
		}
		b = folded.Unfold()
		var fresh [][]byte
		for range 130 {
			fresh = append(fresh, seal(a, "new"))
		}
		for _, packet := range rapid.Permutation(fresh).Draw(t, "order") {
			if _, err := b.Open(packet); err != nil {
				t.Fatal(err)
			}
		}
		for _, packet := range old {
			if _, err := b.Open(packet); !errors.Is(err, ErrReplay) {
				t.Fatal("an old packet is not taken for a replay:", err)
			}
		}
		if _, err := a.Open(seal(b, "after")); err != nil {
			t.Fatal(err)
		}
	})
}
