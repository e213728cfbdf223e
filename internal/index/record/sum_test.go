package record_test

import (
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/record/recordtest"
)

func TestAWriterCannotFindTwoSetsWithOneDigest(t *testing.T) {
	digests := func(items []record.Item) (added, read record.Sum) {
		var tally record.Tally
		var sequence record.Sequence
		for _, item := range items {
			tally.Add(item.Key, item.Stamp)
			sequence.Append(item.Key, item.Stamp)
		}
		return tally.Sum(), sequence.Sum()
	}
	one, other := recordtest.Colliding(record.BucketID{})
	a, readA := digests(one)
	b, readB := digests(other)
	if a.Checksum() != b.Checksum() {
		t.Fatal("the sets do not even have one checksum")
	}
	if a.Matches(b) || readA.Matches(readB) {
		t.Errorf("two sets that differ in %d names have one digest", a.Count)
	}
}

func TestADigestDependsOnlyOnItsSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum record.Sum
		held := map[record.Key]record.Stamp{}
		for range rapid.IntRange(0, 20).Draw(t, "writes") {
			key := record.Key{Name: record.Name{rapid.ByteMax(2).Draw(t, "name")}}
			stamp := record.Stamp{Counter: rapid.Uint64Max(2).Draw(t, "counter")}
			sum, held[key] = sum.Add(record.Change(key, held[key], stamp)), stamp
		}
		var tally record.Tally
		rest := sum
		for key, stamp := range held {
			tally.Add(key, stamp)
			rest = rest.Sub(record.SumOf(key, stamp))
		}
		var decoded record.Sum
		if err := codec.Unmarshal(codec.Marshal(sum), &decoded); err != nil || decoded != sum {
			t.Fatalf("%+v decodes as %+v: %v", sum, decoded, err)
		}
		if tally.Sum() != sum || !sum.Hashed() || rest != (record.Sum{}) {
			t.Fatalf("%+v is also %+v, and leaves %+v", sum, tally.Sum(), rest)
		}
	})
}

// Both forms are stored and signed, so neither may ever change.
func TestTheEncodingOfDigests(t *testing.T) {
	sum := record.SumOf(record.Key{Name: record.Name{1}}, record.Stamp{Counter: 2, Tie: 3})
	for want, sum := range map[string]record.Sum{
		"8401021b2daa1a99c2806a681b8990ccbf36ac2e79": sum.Checksum(),
		"8501021b2daa1a99c2806a681b8990ccbf36ac2e795820f6449037bb1e5fd9b0d4879e4144e2dfdf68edbec90bca9037bf3b2bbf48c876": sum,
	} {
		if got := hex.EncodeToString(codec.Marshal(sum)); got != want {
			t.Errorf("encoded as %s", got)
		}
	}
}

func TestWhatIsAddedToAFalseOrMissingHashGetsNoTrueOne(t *testing.T) {
	one, two := record.SumOf(record.Key{}, record.Stamp{Counter: 1}), record.SumOf(record.Key{}, record.Stamp{Counter: 2})
	both := one.Add(two)
	if sum := one.Checksum().Add(two); sum != both.Checksum() {
		t.Errorf("a checksum and a digest add up to %+v", sum)
	}
	one.Hash = [32]byte{2} // no point
	if sum := one.Add(two).Add(two).Sub(two); sum.Matches(both) || sum.Sub(two).Matches(both.Sub(two)) {
		t.Errorf("a false hash passes, as %+v", sum)
	}
}

func BenchmarkDigests(b *testing.B) {
	each := func(name string, do func(record.Stamp)) {
		b.Run(name, func(b *testing.B) {
			for n := uint64(1); b.Loop(); n++ {
				do(record.Stamp{Counter: n})
			}
		})
	}
	var tally record.Tally
	var sequence record.Sequence
	each("checksum", func(v record.Stamp) { record.ChecksumOf(record.Key{}, v) })
	each("sequence", func(v record.Stamp) { sequence.Append(record.Key{}, v) })
	each("tally", func(v record.Stamp) { tally.Add(record.Key{}, v) })
	each("unpack and pack", func(record.Stamp) { tally = tally.Sum().Tally() })
}
