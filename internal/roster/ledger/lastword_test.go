package ledger

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func newWorldAt(t failer, founded level.Level, members, homes int) *world {
	c := newWorld(t, members, homes).charter
	c.Format = int(founded)
	return &world{failer: t, charter: c, State: fold(newOrigin(c.Hash(), c), nil, roster.Hash{})}
}

func (w *world) addSigned(statements []statement.Statement, err error) {
	w.Helper()
	if err != nil {
		w.Fatalf("%v", err)
	}
	w.add(statements...)
}

func (w *world) endorseFrom(device string, id release.ID, withdraw bool) {
	w.Helper()
	s, err := w.Endorse(secret(device), id, withdraw)
	w.addSigned([]statement.Statement{s}, err)
}

func atEachLevel(t *testing.T, test func(w *world, revokeTablet func())) {
	for _, founded := range []level.Level{level.Releases, level.Checks, level.Fourth} {
		t.Run(fmt.Sprint("level ", founded), func(t *testing.T) {
			w := newWorldAt(t, founded, 5, 4)
			w.add(w.claim("m0", "m0-tablet", ""))
			test(w, func() { w.add(w.revoke("m0", "m0-tablet")) })
		})
	}
}

func TestAWithdrawnExpulsionOutlastsARevocation(t *testing.T) {
	atEachLevel(t, func(w *world, revokeTablet func()) {
		expel := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m4")})
		w.cast(statement.For, "m0", expel)
		sleeper := w.State
		w.addSigned(w.Cast(secret("m0-tablet"), statement.Withdrawn, expel))
		revokeTablet()
		w.cast(statement.For, "m1 m2", expel)
		w.State = w.with(sleeper.records)
		w.want("m4")

		w.cast(statement.For, "m0", expel)
		w.want("!m4")
		if w.Round() != 1 {
			w.Fatalf("the new vote did not make it final")
		}
	})
}

func TestAWithdrawnReleaseOutlastsARevocation(t *testing.T) {
	atEachLevel(t, func(w *world, revokeTablet func()) {
		w.endorse(seventh, false, "m0")
		w.endorse(sixth, false, "m0 m1 m2")
		sleeper := w.State
		w.endorseFrom("m0-tablet", sixth, true)
		revokeTablet()
		before := w.branch(w.failer)
		w.State = w.with(sleeper.records)
		w.wantChosen(release.ID{})

		before.endorse(seventh, false, "m0 m1 m2")
		before.State = before.with(sleeper.records)
		before.wantChosen(seventh)
	})
}

func TestAThiefCannotOutrankAVoteCastAfterTheRevocation(t *testing.T) {
	for _, thiefFirst := range []bool{true, false} {
		w := newWorld(t, 9, 9)
		w.add(w.claim("m0", "m0-tablet", ""), w.revoke("m0", "m0-tablet"))
		admit := w.admission("ann")
		highest := statement.Endorsement{Sequence: uint16(statement.MaxEndorsements(0)), Revocations: 99}
		stolen := append(
			w.ballots(admit, statement.Ballot{Stance: statement.Against, Sequence: maxSequence, Revocations: 99}, "m0-tablet"),
			statement.NewEndorsement(w.cooperative, secret("m0-tablet"), key("m0"), highest))
		if thiefFirst {
			w.add(stolen...)
		}
		w.cast(statement.For, "m0 m1 m2", admit)
		w.endorse(sixth, false, "m0 m1 m2 m3 m4")
		w.add(stolen...)
		w.want("ann")
		w.wantChosen(sixth)

		w.cast(statement.Withdrawn, "m0", admit)
		w.endorse(sixth, true, "m0")
		w.want("!ann")
		w.wantChosen(release.ID{})
	}
}

// A member changes their mind on several devices, and revokes some. Nodes then get every statement that was ever made,
// in any order and more than once, and prune as they go.
func TestOnlyTheLastWordCountsInAnyOrderOfDelivery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		founded := rapid.SampledFrom([]level.Level{level.Releases, level.Checks, level.Fourth}).Draw(t, "level")
		w := newWorldAt(t, founded, 9, rapid.SampledFrom([]int{4, 8}).Draw(t, "homes"))
		start, devices := w.State, []string{"m0-pc", "m0-a", "m0-b", "m0-c"}
		for _, device := range devices[1:] {
			w.add(w.claim("m0", device, ""))
		}
		expel := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m8")})
		stance, stanceFrom := statement.Withdrawn, ""
		endorses, endorsedFrom := false, ""
		for range rapid.IntRange(1, maxSequence-1).Draw(t, "steps") {
			device := rapid.SampledFrom(devices).Draw(t, "device")
			switch step := rapid.IntRange(0, 4).Draw(t, "step"); {
			case step <= int(statement.Against) && statement.Stance(step) != stance:
				stance, stanceFrom = statement.Stance(step), device
				w.addSigned(w.Cast(secret(device), stance, expel))
			case step == 3:
				w.endorseFrom(device, sixth, endorses)
				endorses, endorsedFrom = !endorses, device
			case step == 4 && len(devices) > 1:
				devices = slices.DeleteFunc(devices, func(other string) bool { return other == device })
				w.add(w.revoke("m0", device))
				if stanceFrom == device {
					stance = statement.Withdrawn
				}
				endorses = endorses && endorsedFrom != device
			}
		}
		w.cast(statement.For, "m1 m2", expel)
		w.endorse(sixth, false, "m1")

		all, _ := start.unseen(w.all)
		node, order := start, rapid.Permutation(slices.Concat(all, all)).Draw(t, "order")
		for batch := range slices.Chunk(order, rapid.IntRange(1, 20).Draw(t, "batch")) {
			node = node.with(batch)
		}
		node = node.with(w.records)
		for _, s := range []*State{node, w.with(node.records), w.with(all)} {
			if s.IsMember(key("m8")) == (stance == statement.For) {
				t.Fatalf("the member's stance is %d, and the expulsion's force is %v", stance, s.InForce(expel.ID()))
			}
			if objects := len(s.pollOf(expel.ID()).objectors) > 0; objects != (stance == statement.Against) {
				t.Fatalf("the member's stance is %d, and that they object is %v", stance, objects)
			}
			if counts := slices.Contains(s.ReleaseVotes()[0].Voters, key("m0")); counts != endorses {
				t.Fatalf("that the vote for the release counts is %v", counts)
			}
		}
	})
}

func TestAWithdrawalThatTheRevokingDeviceHasMissedStaysInForce(t *testing.T) {
	w := newWorldAt(t, level.Releases, 5, 4)
	w.add(w.claim("m0", "m0-tablet", ""))
	expel := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m4")})
	w.cast(statement.For, "m0", expel)
	sleeper := w.State
	w.addSigned(w.Cast(secret("m0-tablet"), statement.Withdrawn, expel))
	w.addSigned(sleeper.Upholding(secret("m0-pc"), w.revoke("m0", "m0-tablet")))
	w.cast(statement.For, "m1 m2", expel)
	if w.State = w.with(sleeper.records); !w.IsMember(key("m4")) {
		t.Error("a withdrawn vote has expelled m4")
	}
}

func TestNoNumberOfWithdrawalsOrObjectionsBringsAVoteBack(t *testing.T) {
	w := newWorld(t, 80, 9)
	expel := func(i int) *statement.Motion {
		return w.Propose(statement.Motion{Kind: statement.Expel, Subject: key(fmt.Sprint("m", i))})
	}
	var sleepers []record
	for i := 10; i < 40; i++ {
		votes, err := w.Cast(secret("m0-pc"), statement.For, expel(i))
		if err != nil {
			break
		}
		held, _ := w.unseen(votes)
		sleepers = append(sleepers, held...)
		w.add(votes...)
		w.cast(statement.Withdrawn, "m0", expel(i))
	}
	for i := 40; i < 80; i++ {
		w.cast(statement.Against, "m0", expel(i))
	}
	w.State = w.with(sleepers)
	if open := w.Open(); len(open) > 0 {
		t.Fatalf("%d withdrawn votes have come back", len(open))
	}
	w.settleAll(majority, nil, []roster.Hash{expel(10).ID()})
	w.cast(statement.For, "m0", expel(39))
}
