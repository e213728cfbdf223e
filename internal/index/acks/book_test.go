package acks

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/index/seat"
)

func epoch(number uint64) seat.Config {
	return seat.Config{Epoch: number, Seats: []seat.Seat{{Boot: 1}, {Boot: 2}, {Boot: 3}}}
}

func leapFrom(number uint64, reached ...uint64) seat.Leap {
	return seat.Leap{From: number, To: number + seat.LeapLength, Runs: epoch(number).Fingerprint(), Reached: reached}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhichLeapsADeviceConfirms(t *testing.T) {
	var b Book
	must(t, b.Note(Key{}, epoch(5), []uint64{10, 20, 0}, 0))
	must(t, b.Note(Key{}, epoch(5), []uint64{0, 7, 30}, 0))
	must(t, b.Note(Key{}, epoch(4), []uint64{99, 99, 99}, 0)) // a late answer
	twin := leapFrom(5, 10, 20, 30)
	twin.Runs++
	for name, c := range map[string]struct {
		leap     seat.Leap
		confirms bool
	}{
		"one seat is away":         {leapFrom(5, 10, 20, 0), true},
		"and another is short":     {leapFrom(5, 10, 19, 0), false},
		"from a later epoch":       {leapFrom(6, 0, 0, 0), true},
		"whose start nobody had":   {leapFrom(6), false},
		"from an earlier epoch":    {leapFrom(4, 99, 99, 99), false},
		"from another of the same": {twin, false},
	} {
		if b.Entry(Key{}).Confirms(c.leap) != c.confirms {
			t.Errorf("%s: want %v", name, c.confirms)
		}
	}
}

// It may write there for another owner, who has confirmed.
func TestUsingALaterEpochConfirmsNoLeapThatLeftAWriteOut(t *testing.T) {
	var b Book
	must(t, b.Note(Key{}, epoch(5), []uint64{10, 20, 0}, 0))
	leapt := epoch(5).Leaping(epoch(5), leapFrom(5, 9, 0, 0))
	must(t, b.Note(Key{}, leapt, []uint64{1, 1, 1}, 0))
	if entry, err := b.Confirm(Key{}, leapt); err != nil || entry.ConfirmsAll(leapt.Leaps) {
		t.Fatalf("%+v, %v", entry, err)
	}
	if err := b.Check(Key{}, epoch(6)); !errors.Is(err, ErrForgotten) {
		t.Fatal(err)
	}
}

func TestABookThatMayHaveLostAnEntryConfirmsNothingUntilALaterEpoch(t *testing.T) {
	used, unused := Key{Partition: 1}, Key{Partition: 2}
	edit := func(change func([]byte) []byte) func(string) error {
		return func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, change(data), 0o600))
		}
	}
	for befalls, do := range map[string]func(path string) error{
		"nothing":      func(string) error { return nil },
		"spoiling":     Spoil,
		"rot":          edit(func(data []byte) []byte { data[slotBytes+9]++; return data }),
		"a wiped slot": edit(func(data []byte) []byte { clear(data[slotBytes:][:slotBytes]); return data }),
		"a cut":        edit(func(data []byte) []byte { return data[:slotBytes] }),
		"deletion":     os.Remove,
		"a restore":    func(path string) error { return os.Rename(path+".backup", path) },
	} {
		t.Run(befalls, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "acks")
			var b Book
			must(t, b.Open(path, nil))
			must(t, b.Note(used, epoch(5), []uint64{1, 2, 0}, 0))
			backup, err := os.ReadFile(path)
			must(t, errors.Join(err, os.WriteFile(path+".backup", backup, 0o600)))
			must(t, b.Note(used, epoch(5), []uint64{10, 20, 0}, 0))
			must(t, b.Note(Key{Partition: 3}, epoch(5), []uint64{10, 20, 0}, 0))
			must(t, errors.Join(b.Close(), do(path)))
			for range 2 {
				must(t, b.Open(path, nil))
				for _, key := range []Key{used, unused} {
					if b.Entry(key).Confirms(leapFrom(5, 10, 20, 0)) != (befalls == "nothing") {
						t.Errorf("%+v", b.Entry(key))
					}
				}
				must(t, b.Close())
			}
			must(t, b.Open(path, nil))
			defer b.Close()
			must(t, b.Note(used, epoch(6), []uint64{1, 1, 0}, 0))
			if !b.Entry(used).Confirms(leapFrom(7, 0, 0, 0)) {
				t.Errorf("%+v", b.Entry(used))
			}
		})
	}
}

func TestAFirstBookSpeaksForNoEpochInWhichTheDeviceWroteWithoutOne(t *testing.T) {
	var b Book
	must(t, b.Open(filepath.Join(t.TempDir(), "acks"), map[Key]uint64{{}: 5}))
	defer b.Close()
	if entry := b.Entry(Key{}); entry.Confirms(leapFrom(5, seat.Whole, seat.Whole, 0)) || !entry.Confirms(leapFrom(6, 0, 0, 0)) {
		t.Fatalf("%+v", entry)
	}
}

func TestTheLargestEntryFitsItsSlot(t *testing.T) {
	entry := Entry{Epoch: 1 << 28, Runs: 1 << 63, Blind: seat.Whole, Promised: 1 << 28, Era: 1 << 20, EraFrom: 1 << 28}
	for range 32 {
		entry.Commits = append(entry.Commits, seat.Whole)
	}
	for range 8 {
		entry.Agreed = append(entry.Agreed, 1<<28)
	}
	if !decode(encode(slot{Entry: entry}), new(slot)) {
		t.Fatal("it does not")
	}
}

// BenchmarkNote is what a request pays if its partition has changed since the device last heard of it.
func BenchmarkNote(b *testing.B) {
	var book Book
	must(b, book.Open(filepath.Join(b.TempDir(), "acks"), nil))
	defer book.Close()
	for commit := uint64(1); b.Loop(); commit++ {
		must(b, book.Note(Key{}, epoch(5), []uint64{commit, commit, 0}, 0))
	}
}
