package console

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
)

func TestAYesCoversOnlyWhatWasShown(t *testing.T) {
	o := newOffice(t, 8, 7, "m0-pc")
	desk := o.desk()
	desk.Confirm = func() error {
		o.hear(o.Claim("m1", "second", "m1")) // while the question waits
		return nil
	}
	if err := desk.Expel(t.Context(), "m1"); !errors.Is(err, api.ErrChanged) || len(o.desk().state.Open()) > 0 {
		t.Errorf("a laptop that was not shown would go too, and the command says: %v", err)
	}
}

func TestACommandThatAsksNothingPlansAgainAfterNews(t *testing.T) {
	o := newOffice(t, 8, 7, "m0-pc")
	news := sync.OnceFunc(func() { o.hear(o.Claim("m1", "second", "m1")) })
	raced := api.Expel
	raced.Plan = control.Declare("/raced", control.Everything,
		func(ctx context.Context, site control.Site, who api.Named) (api.Planned[api.ExpelPlan], error) {
			defer news()
			return api.Expel.Plan.At(ctx, site, who)
		})
	var shown []int
	how := voting(o.desk().Desk, func(plan api.ExpelPlan) { shown = append(shown, len(plan.Laptops)) })
	must(t, carryOut(t.Context(), o.desk().terminal, raced, api.Named{Name: "m1"}, how))
	if !slices.Equal(shown, []int{2}) || !strings.Contains(o.out.String(), "You voted") {
		t.Errorf("it showed plans with %v laptops, and said: %s", shown, &o.out)
	}
}
