//go:build linux

package main

// Small helpers.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

func must(err error) {
	if err != nil {
		abort(err)
	}
}

func shell(name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		must(fmt.Errorf("%s %q: %w: %s", name, args, err, out))
	}
}

func writeJSON(path string, v any) {
	data, err := json.Marshal(v)
	must(err)
	must(os.WriteFile(path, data, 0o600))
}

func readJSON(path string, v any) {
	data, err := os.ReadFile(path)
	must(err)
	must(json.Unmarshal(data, v))
}

// only gives the items that pass a test, and leaves the slice as it is.
func only[T any](items []T, passes func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !passes(item) })
}

func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

func parallel[T any](items []T, width int, do func(T)) {
	var group sync.WaitGroup
	turns := make(chan struct{}, width)
	for _, item := range items {
		turns <- struct{}{}
		group.Go(func() {
			do(item)
			<-turns
		})
	}
	group.Wait()
}

func atOnce(n int, do func(int)) { parallel(upTo(n), n, do) }

func within(seconds float64, done func() bool) bool {
	for end := time.Now().Add(time.Duration(seconds * 1e9)); !done(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func pick[T any](from ...T) T { return from[rand.IntN(len(from))] }

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * 1e9)) }

// skewed favours the first few of n.
func skewed(n int) int {
	x := rand.Float64()
	return int(x * x * x * float64(n))
}
