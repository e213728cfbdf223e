package main

import "testing"

func TestEveryCommandIsOnTheMenu(t *testing.T) {
	if listed := len(commandOptions()); listed != len(commands) {
		t.Errorf("the menu has %d of %d commands", listed, len(commands))
	}
}
