//go:build linux

package main

import (
	"fmt"
)

type scene struct {
	name  string
	shape Shape
	play  func(*Coop)
}

var (
	habitTimers = object{
		"generation":    "4s",
		"collect_grace": "4s",
		"repair_wait":   "60s",
		"reconcile":     "30s",
		"scrub":         "600s",
		"settle":        fmt.Sprint(7*day, "s"),
	}
	repairTimers = object{"repair_wait": "60s", "reconcile": "30s"}
)

var scenes = []scene{
	{"limits", Shape{homes: 3}, limits},
	{"versions", Shape{homes: 6, generation: 4, versions: true}, tangledStorm},
	{"calm-versions", Shape{homes: 6, generation: 20, versions: true, rightClocks: true}, calmVersions},
	{"repeats", Shape{homes: 3, versions: true}, repeats},
	{"stormy-repeats", Shape{homes: 6, versions: true}, stormyRepeats},
	{"late-repeats", Shape{homes: 5, diskGB: 2, quotaGB: 0.25, versions: true}, lateRepeats},
	{"rules", Shape{homes: 6, rightClocks: true}, rules},
	{"undo-versions", Shape{homes: 6, rightClocks: true}, undoVersions},
	{"lacking", Shape{homes: 6}, lacking},
	{"rise", Shape{homes: 6, release: "KEYROUTE_LAST", settings: object{"timers": object{"settle": "15s"}}}, rise},
	{"copies", Shape{homes: 6, generation: 4, large: true}, tangledStorm},
	{"spread", Shape{homes: 21, awake: 8, large: true}, tangledStorm},
	{"lending", Shape{homes: 6, settings: object{"uplink_mbit": 8, "cache_mb": 0}}, lending},
	{"voted", Shape{homes: 6, versions: true, needs: "KEYROUTE_NEXT", settings: object{"timers": object{"trial": "5s"}}}, voted},
	{"last-laptop", Shape{homes: 3}, lastLaptop},
	{"hung-journals", Shape{homes: 6, ownDisks: true}, hungStorm},
	{"calm", Shape{homes: 6, pairs: 2}, calm},
	{"log-names", Shape{homes: 7}, logNames},
	{"storm", Shape{homes: 6, pairs: 2, generation: 20}, storm},
	{"races", Shape{homes: 6, generation: 20}, races},
	{"half-written", Shape{homes: 5}, halfWritten},
	{"impatient", Shape{homes: 5, generation: 20}, impatient},
	{"grants", Shape{homes: 5, generation: 20}, grants},
	{"straddle", Shape{homes: 6, generation: 10}, straddle},
	{"months", Shape{homes: 7, generation: 4}, months},
	{"months-small", Shape{homes: 3, generation: 4}, months},
	{"old-backup", Shape{homes: 5, generation: 4}, oldBackup},
	{"old-disks", Shape{homes: 6, pairs: 1, generation: 20}, oldDisks},
	{"amnesia", Shape{homes: 4, generation: 20}, amnesia},
	{"night-loss", Shape{homes: 7}, nightLoss},
	{"power-cuts", Shape{homes: 6, ownDisks: true}, powerCuts},
	{"dark-homes", Shape{homes: 6, pairs: 2, generation: 20}, darkHomes},
	{"asleep", Shape{homes: 8, pairs: 1, settings: object{"spare": 0, "cache_mb": 0}}, asleep},
	{"hung-disk", Shape{homes: 6, ownDisks: true, diskGB: 0.9}, sickDisk("hung")},
	{"dead-disk", Shape{homes: 6, ownDisks: true, diskGB: 0.9}, sickDisk("dead")},
	{"full-disk", Shape{homes: 6, ownDisks: true, diskGB: 0.9}, sickDisk("full")},
	{"rotten-disk", Shape{homes: 6, ownDisks: true, diskGB: 0.9}, sickDisk("rotten")},
	{"retire", Shape{homes: 7, pairs: 1, generation: 20}, retire},
	{"roster", Shape{homes: 7, generation: 20}, roster},
	{"turnover", Shape{homes: 3, generation: 20}, turnover},
	{"quota", Shape{homes: 6, diskGB: 1, quotaGB: 0.1, generation: 20}, quota},
	{"full", Shape{homes: 5, pairs: 1, diskGB: 0.2, quotaGB: 10}, full},
	{"overload", Shape{homes: 5, settings: object{"uplink_mbit": 8, "cache_mb": 0}}, overload},
	{"night", Shape{homes: 17, generation: 30}, night},
	{"growth", Shape{homes: 3}, growth},
	{"wide-storm", Shape{homes: 6, pairs: 2, generation: 15}, wideStorm},
	{"wide-months", Shape{homes: 5, generation: 3}, wideStorm},
	{"wide-three", Shape{homes: 3, pairs: 2, generation: 8}, wideStorm},
	{"patchwork", Shape{homes: 5, pairs: 1, generation: 8}, patchwork},
	{"patchwork-three", Shape{homes: 3, generation: 8}, patchwork},
	{"evenings", Shape{homes: 7, pairs: 1, generation: 8}, evenings},
	{"parked", Shape{homes: 12, generation: 20}, parked},
	{"night-owls", Shape{homes: 12, awake: 2, generation: 20}, parked},
	{"hung-storm", Shape{homes: 6, ownDisks: true, diskGB: 0.9, generation: 15}, hungStorm},
	{"lost-restart", Shape{homes: 6, pairs: 2, generation: 15}, lostRestart},
	{"upgrade", Shape{homes: 6, pairs: 1, generation: 15, release: "KEYROUTE_OLD"}, upgrade},
	{"no-snapshots", Shape{homes: 5, generation: 2}, noSnapshots},
	{"churn", Shape{homes: 4, generation: 10}, churn},
	{"ages", Shape{homes: 4, generation: 1}, ages},
	{"huge", Shape{homes: 5, generation: 2}, huge},
	{"town", Shape{homes: 41, pairs: 2}, town},
	{"duels", Shape{homes: 3}, duels},
	{"stalls", Shape{homes: 6, generation: 10}, stalls},
	{"swaps", Shape{homes: 5}, swaps},
	{"crowds", Shape{homes: 5}, crowds},
	{"habits", Shape{homes: 11, pairs: 1, generation: 4, settings: object{"timers": habitTimers}}, habits},
	{"parity", Shape{homes: 21, settings: object{"timers": repairTimers, "cache_mb": 0}}, parity},
	{"images", Shape{homes: 5, ownDisks: true, generation: 4}, images},
	{"undo", Shape{homes: 6, generation: 20, rightClocks: true}, undo},
	{"successor", Shape{homes: 6, generation: 5}, successor},
	{"keepers-word", Shape{homes: 3}, keepersWord},
}
