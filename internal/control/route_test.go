package control

import (
	"context"
	"testing"
)

func TestARouteWithoutAScopeCannotBeDeclared(t *testing.T) {
	before := len(Endpoints())
	defer func() {
		if recover() == nil || len(Endpoints()) != before {
			t.Error("it is declared")
		}
	}()
	var forgotten Scope
	Declare("/v1/new", forgotten, func(context.Context, Site, None) (None, error) { return None{}, nil })
}
