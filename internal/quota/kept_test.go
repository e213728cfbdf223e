package quota

import (
	"errors"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// among is the limits of one of so many equal hosts, for one of many members.
func among(hosts int) Limits {
	source := rostertest.New()
	smallCooperative(source, slices.Repeat([]int64{300}, hosts)...)
	source.SetQuota(50e9)
	view := source.Current()
	return LimitsOf(view, view.Hosts()[0], nil)
}

// measured is a usage that leaves a decision nothing to ask for.
func measured(here, elsewhere Bytes) Usage {
	taken := here.Live + here.Kept
	return Usage{
		Used: taken, Taken: taken, Reported: elsewhere,
		Count: &Count{Kept: here.Kept, Latest: true}, Sample: &Sample{}, Poll: &Poll{},
	}
}

func TestAWriteFarFromAnyLimitNeedsNoMeasurement(t *testing.T) {
	if d := among(10).Write(Write{Total: 1e6}, Usage{Used: 100e9, Taken: 1e6}); d != (Decision{}) {
		t.Errorf("%+v", d)
	}
}

func TestAHostBoundsKeptBytesWithNobodysWord(t *testing.T) {
	l := among(10)
	// An altered gateway asks nothing, and passes each block off as part of a large upload.
	w := Write{Total: 1e12, Size: block.MaxSize}
	for kept, want := range map[float64]error{2 * l.Part(): nil, 2*l.stretched() + l.overdraft(): block.ErrKept} {
		if d := l.Write(w, measured(Bytes{Kept: kept}, Bytes{})); !errors.Is(d.Refusal, want) || d.Ration != nil {
			t.Errorf("with %.0f bytes kept: %+v", kept, d)
		}
	}
}

func TestLiarsCannotTakeAMembersOwnPart(t *testing.T) {
	l := among(10)
	lie := l.Believed(block.Holding{Kept: 1 << 60})
	if d := l.Write(Write{Total: 1e6}, measured(Bytes{Kept: l.Part()}, lie)); d.Refusal != nil {
		t.Errorf("after one lie: %+v", d)
	}
	if d := l.Write(Write{Total: 1e6}, measured(Bytes{Kept: l.Part() / 2}, Bytes{Kept: 9 * lie.Kept})); d.Refusal != nil {
		t.Errorf("after nine: %+v", d)
	}
}

func TestNoRefusalForKeptBytesRestsOnAnOldCount(t *testing.T) {
	l := among(10)
	u := measured(Bytes{Kept: 3 * l.Part()}, Bytes{})
	u.Count.Latest = false
	if d := l.Write(Write{Total: 1e6}, u); d != latest {
		t.Errorf("%+v", d)
	}
}

func TestOwnVolumesAndTheOthersShareOneBoundOnKeptBytes(t *testing.T) {
	l, member := among(300), identity.Key{1}
	kinds := l.Allowances(member)
	for _, test := range []struct {
		kept [Kinds]float64 // in allowances
		over bool
	}{{[Kinds]float64{1, 0}, false}, {[Kinds]float64{0, 1.5}, false}, {[Kinds]float64{1.5, 1.5}, true}} {
		answers := map[identity.Key]block.Usage{}
		for kind, allowances := range kinds {
			for host, allowance := range allowances {
				answers[host] = block.Usage{Kept: int64(test.kept[kind] * allowance)}
			}
		}
		if got := l.Sampled(Estimate{}, kinds, answers); got.OverKept != test.over || got.Over {
			t.Errorf("%v: %+v", test.kept, got)
		}
	}
}
