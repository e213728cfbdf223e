package api

import (
	"context"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/object/rescue"
)

// Proceed has a recovered device use its member's buckets, by their word that it has heard of each of their restores.
var Proceed = action("/v1/rescue/proceed", control.Everything, admitted((*desk).planProceeding), (*desk).proceed)

// ProceedPlan is what the device knows.
type ProceedPlan rescue.Doubt

func (p ProceedPlan) needs() Needs {
	if !p.Waits {
		return Idle
	}
	return Consent
}

func (d *desk) planProceeding(ctx context.Context, _ None) (ProceedPlan, error) {
	doubt, err := control.RecoveryDoubt.At(ctx, d.site, None{})
	return ProceedPlan(doubt), err
}

func (d *desk) proceed(ctx context.Context, _ ProceedPlan) (None, error) {
	return control.EndRecoveryDoubt.At(ctx, d.site, None{})
}
