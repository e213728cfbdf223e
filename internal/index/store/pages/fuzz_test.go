package pages

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// spoilt has one page written over another, and then a patch in that.
func spoilt(good []byte, pageSize int, to, distance uint8, at uint16, patch []byte) []byte {
	file, pages := slices.Clone(good), len(good)/pageSize
	place := file[int(to)%pages*pageSize:]
	copy(place, good[(int(to)+int(distance))%pages*pageSize:][:pageSize])
	copy(place[int(at)%pageSize:], patch)
	return file
}

// Whatever is written over a file, its readers give what it held or report damage.
func FuzzDamage(f *testing.F) {
	for to := range uint8(64) {
		f.Add(to, uint8(0), uint16(8+to%4*4), []byte{0xff, 0xff, 1})
	}
	f.Add(uint8(7), uint8(4), uint16(0), []byte{})
	var (
		good []byte
		held = model{}
		size int
	)
	f.Fuzz(func(t *testing.T, to, distance uint8, at uint16, patch []byte) {
		if good == nil {
			d := &memoryDisk{}
			file, random := mustOpen(t, d), rand.New(rand.NewPCG(1, 2))
			for round := range 4 {
				commit(t, file, func(set func(int, []byte)) {
					if round < 3 { // so both headers lead to the same entries
						for range 40 {
							set(random.IntN(100), bytes.Repeat([]byte{byte(round)}, 1+random.IntN(1<<random.IntN(14))))
						}
					}
				})
			}
			tx := file.Read()
			held, size = contents(t, tx), int(file.shown.pageSize)
			tx.End()
			good = d.cached[:int(file.shown.end)*size]
		}
		data, walked := spoilt(good, size, to, distance, at, patch), model{}
		err := Walk(bytes.NewReader(data), int64(len(data)), Header{}, func(table, key, value []byte) error {
			walked[string(table)+string(key)] = string(value)
			return nil
		})
		if !errors.Is(err, ErrDamaged) && !maps.Equal(walked, held) {
			t.Errorf("a walk finds other entries: %v", err)
		}
		file, err := open("", &memoryDisk{cached: data, stored: slices.Clone(data)}, Options{})
		if errors.Is(err, ErrDamaged) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		tx := file.Read()
		defer tx.End()
		for key, want := range held {
			if got, err := tx.Get([]byte(key[:1]), []byte(key[1:])); !errors.Is(err, ErrDamaged) && string(got) != want {
				t.Fatalf("%s has another value: %v", key, err)
			}
		}
	})
}
