//go:build unix

package main

import (
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestJobsStartLongestFirstAndShareNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, began, busy := time.Now(), make(chan job, 4), [3]chan bool{make(chan bool, 1), make(chan bool, 1), make(chan bool, 1)}
		q := newQueue([]int{0, 1, 2}, func(j job, cores []int) {
			for _, core := range cores {
				select {
				case busy[core] <- true:
					defer func() { <-busy[core] }()
				default:
					t.Errorf("core %d is lent twice", core)
				}
			}
			began <- job{test: j.test, cores: len(cores), expected: time.Since(start)}
			time.Sleep(j.expected)
		})
		q.add([]job{{test: "short", cores: 1, expected: 1}, {test: "wide", cores: 4, expected: 5}, {test: "long", cores: 2, expected: 10}})
		q.wait()
		want := []job{{test: "long", cores: 2}, {test: "wide", cores: 3, expected: 10}, {test: "short", cores: 1, expected: 15}}
		if got := []job{<-began, <-began, <-began}; !slices.Equal(got, want) {
			t.Errorf("began %+v, want %+v", got, want)
		}
	})
}

func TestARunFailsIfATestFailsOrNoneIsRun(t *testing.T) {
	rs := newResults(io.Discard)
	if rs.verdict() == nil {
		t.Error("an empty run passed")
	}
	rs.add(result{job: job{test: "TestA"}, output: []byte("--- PASS: TestA (0.00s)\n")})
	rs.add(result{job: job{test: "TestB"}, output: []byte("--- SKIP: TestB (0.00s)\n")})
	if err := rs.verdict(); err != nil {
		t.Error(err)
	}
	rs.add(result{job: job{test: "TestC"}, output: []byte("--- PASS: TestC (0.00s)\npanic: afterwards"), err: errors.New("exit status 2")})
	if passed, failed, skipped := rs.counts(); passed != 1 || failed != 1 || skipped != 1 || rs.verdict() == nil {
		t.Errorf("%d passed, %d failed and %d skipped", passed, failed, skipped)
	}
}
