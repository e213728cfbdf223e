package demo

import (
	"slices"
	"testing"
)

func TestTwoDemosChooseNoPortTwiceThoughNoNodeRuns(t *testing.T) {
	first, err := freeAddresses(2 * maxNodes)
	if err != nil {
		t.Fatal(err)
	}
	second, err := freeAddresses(2 * maxNodes)
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range second {
		if slices.Contains(first, address) {
			t.Errorf("both have %s", address)
		}
	}
}
