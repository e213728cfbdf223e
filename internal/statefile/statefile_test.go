package statefile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/safefile"
)

func TestADamagedFileIsNotTakenForAnAbsentOne(t *testing.T) {
	for name, test := range map[string]struct {
		write func(path string) error
		state State
		value []int
	}{
		"none":             {func(string) error { return nil }, Absent, []int{9}},
		"whole":            {func(path string) error { return Save(path, []int{1, 2}) }, Present, []int{1, 2}},
		"with no checksum": {func(path string) error { return os.WriteFile(path, codec.Marshal([]int{1}), 0o600) }, Present, []int{1}},
		"empty":            {func(path string) error { return os.WriteFile(path, nil, 0o600) }, Damaged, []int{9}},
		"half right":       {func(path string) error { return Save(path, []any{1, "two"}) }, Damaged, []int{9}},
		"unreadable":       {func(path string) error { return os.Mkdir(path, 0o700) }, Damaged, []int{9}},
		"cut short": {func(path string) error {
			if err := safefile.WriteChecked(path, codec.Marshal([]int{1, 2})); err != nil {
				return err
			}
			return os.Truncate(path, 20)
		}, Damaged, []int{9}},
	} {
		path, value := filepath.Join(t.TempDir(), "state"), []int{9}
		if err := test.write(path); err != nil {
			t.Fatal(err)
		}
		state, err := Load(path, &value)
		if state != test.state || (err != nil) != (state == Damaged) || !slices.Equal(value, test.value) {
			t.Errorf("%s: state %d, value %v, %v", name, state, value, err)
		}
	}
}
