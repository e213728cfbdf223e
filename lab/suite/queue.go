//go:build unix

package main

import (
	"cmp"
	"slices"
	"sync"
)

// A queue lends cores to jobs, the longest first. No core is lent twice at once.
type queue struct {
	run func(j job, cores []int)

	mu      sync.Mutex
	size    int
	free    []int
	waiting []job
	running sync.WaitGroup
}

func newQueue(cores []int, run func(job, []int)) *queue {
	return &queue{run: run, size: len(cores), free: slices.Clone(cores)}
}

func (q *queue) add(jobs []job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b job) int { return cmp.Compare(b.expected, a.expected) })
	q.start()
}

// start lets no job pass the first, or one that needs two cores might never get them.
func (q *queue) start() {
	for len(q.waiting) > 0 {
		j := q.waiting[0]
		need := min(j.cores, q.size)
		if need > len(q.free) {
			return
		}
		cores := slices.Clone(q.free[:need])
		q.waiting, q.free = q.waiting[1:], q.free[need:]
		q.running.Go(func() {
			q.run(j, cores)
			q.mu.Lock()
			defer q.mu.Unlock()
			q.free = append(q.free, cores...)
			q.start()
		})
	}
}

// wait returns once every job has run.
func (q *queue) wait() { q.running.Wait() }
