package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime/debug"

	"keyroute.example/keyroute/lab/ballast"
)

func init() {
	register("plant", "Plant a full store's index. `run --full-store` calls this.", &plantCmd{}, "hidden")
}

type plantCmd struct{}

func (*plantCmd) Run(ctx context.Context) error {
	var order ballast.Order
	if err := json.NewDecoder(os.Stdin).Decode(&order); err != nil {
		return err
	}
	debug.SetGCPercent(400) // nearly all that it allocates is garbage at once
	result, err := ballast.Plant(ctx, order)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
