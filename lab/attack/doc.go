// Package attack carries out the attack faults of a workload, inside the emulated network of a run.
package attack
