package seat

import "testing"

func TestSalvageEndsAfterARescueOfTheFirstRelease(t *testing.T) {
	young, old := Config{Epoch: RecoveryLeap + 9, Generation: 3}, Config{Epoch: RecoveryLeap + 9, Generation: 75}
	if !young.Salvaging() || old.Salvaging() || !old.Forgets(3) {
		t.Fatalf("salvaging: %v in generation 3, %v in 75", young.Salvaging(), old.Salvaging())
	}
}

func TestTheMarksOfARescueCountAsNoGenerations(t *testing.T) {
	for marks := range uint64(16) {
		c := Config{Epoch: 3*RecoveryLeap + 7, Generation: 101*RecoveryLeap + marks<<16 + SalvageGenerations - 1}
		if !c.Salvaging() || c.Forgets(1) || c.Rescues() != 3 || Passed(c.Generation) != 100+SalvageGenerations {
			t.Fatalf("in generation %x, %d have passed", c.Generation, Passed(c.Generation))
		}
		c.Generation++
		if c.Salvaging() || !c.Forgets(101) || c.Forgets(102) {
			t.Fatalf("the salvage does not end in generation %x", c.Generation)
		}
	}
}
