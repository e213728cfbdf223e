package consent

import (
	"errors"
	"testing"
)

func TestAPlanAllowsOnlyWhatItShowedAndOnlyOnce(t *testing.T) {
	var shelf Shelf
	request, plan := StepOf("undo", "photos"), new(Steps)
	for i := range 100 {
		plan.Show(StepOf("remove", i))
	}
	if plan.Allows(StepOf("remove", 1)) {
		t.Error("a plan that is still being made allows a step")
	}
	name := shelf.Put(request, plan)
	if _, err := shelf.Take(StepOf("undo", "papers"), name); !errors.Is(err, ErrChanged) {
		t.Errorf("for another request: %v", err)
	}
	agreed, err := shelf.Take(request, name)
	if err != nil {
		t.Fatal(err)
	}
	agreed.Show(StepOf("remove", 100))
	for i := range 200 {
		if agreed.Allows(StepOf("remove", i)) != (i < 100) {
			t.Errorf("step %d", i)
		}
	}
	if _, err := shelf.Take(request, name); !errors.Is(err, ErrChanged) {
		t.Errorf("a second time: %v", err)
	}
}

func TestAShelfIsBoundedButKeepsItsLatestPlan(t *testing.T) {
	var shelf Shelf
	for range 3 * maxPlans {
		shelf.Put(0, new(Steps))
	}
	if len(shelf.plans) > maxPlans+1 {
		t.Errorf("%d plans are kept", len(shelf.plans))
	}
	huge := func() *Steps { return &Steps{steps: make([]Step, maxSteps+1)} }
	first, second := shelf.Put(0, huge()), shelf.Put(0, huge())
	if _, err := shelf.Take(0, first); err == nil {
		t.Error("two huge plans are kept")
	}
	if _, err := shelf.Take(0, second); err != nil {
		t.Error(err)
	}
}
