package seat

import "testing"

func TestSalvageEndsAfterARescueOfTheFirstRelease(t *testing.T) {
	young, old := Config{Epoch: RecoveryLeap + 9, Generation: 3}, Config{Epoch: RecoveryLeap + 9, Generation: 75}
	if !young.Salvaging() || old.Salvaging() || !old.Forgets(3) {
		t.Fatalf("salvaging: %v in generation 3, %v in 75", young.Salvaging(), old.Salvaging())
	}
}

func TestRescuesInARowKeepTheFirstOnesHorizon(t *testing.T) {
	c := Config{Epoch: 7, Generation: 100}
	for range 1 + mostAgain {
		before := c.Generation
		if c = c.Recovered().AsWhole(); !c.Fresh() || !c.Expired(before) {
			t.Fatalf("generation %x follows %x", c.Generation, before)
		}
		c.Generation += SalvageGenerations - 1
		if !c.Salvaging() || !c.Intact(99) || c.Intact(98) {
			t.Fatalf("in generation %x, 99 is intact: %v, and 98: %v", c.Generation, c.Intact(99), c.Intact(98))
		}
	}
	if c.Generation++; c.Salvaging() || c.Recovered().Intact(100) {
		t.Fatal("the salvage has no end")
	}
}
