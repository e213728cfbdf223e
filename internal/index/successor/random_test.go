package successor_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/roster"
)

var seeds = flag.Uint64("seeds", 1, "how many random histories to run")

// history is an owner who goes through losses and restores, while a holder keeps asking about all their uploads.
type history struct {
	scene
	random  *rand.Rand
	at      roster.Successor
	uploads []index.Upload
	current map[string]index.Upload // acknowledged, in the owner's bucket
	earlier []index.Upload          // current in buckets that the owner has left, and not let go
}

func TestNoAcknowledgedUploadIsEverGarbage(t *testing.T) {
	long(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := collecting(7)
			options.Seed = seed
			play(t, options, func(s scene) {
				h := &history{scene: s, random: rand.New(rand.NewPCG(seed, 0)), current: map[string]index.Upload{}}
				for range 80 {
					h.step()
					time.Sleep(time.Duration(h.random.Int64N(int64(generation))))
					h.check()
				}
				h.finish()
			})
		})
	}
}

func (h *history) step() {
	host := h.Hosts[h.random.IntN(len(h.Hosts))]
	switch roll := h.random.IntN(100); {
	case roll < 45:
		h.write(fmt.Sprint(h.random.IntN(6)))
	case roll < 55:
		host.Start()
	case roll < 70:
		h.startAll()
	case roll < 80 && len(h.running()) == len(h.Hosts) && h.Serves(h.at, h.Bucket.Partition()):
		h.loseMajority(h.at)
		h.succeed()
	case roll < 85 && h.at.Number > 0:
		h.letGo()
	}
}

func (h *history) startAll() {
	for _, host := range h.Hosts {
		if host.Server == nil {
			host.Start()
		}
	}
}

// write leaves a key undecided if it fails.
func (h *history) write(key string) {
	at := h.in(h.at)
	reserved, err := at.client.Reserve(h.t.Context(), at.bucket, name(key))
	if err != nil {
		return
	}
	upload := index.Upload{ID: name(fmt.Sprint(len(h.uploads))), Generation: reserved.Generation, Member: at.bucket.Owner}
	h.uploads = append(h.uploads, upload)
	record := index.Record{Entry: index.Entry{Name: name(key), Stamp: reserved.Stamp}, Uploads: [][16]byte{upload.ID}}
	delete(h.current, key)
	if _, err := at.client.Put(h.t.Context(), at.bucket, record, reserved.Generation); err == nil {
		h.current[key] = upload
	}
}

// succeed starts a successor, at times with a rival, and restores most keys into the later one.
func (h *history) succeed() {
	partition, founders := roster.PartitionsOf(h.Bucket.Partition()), indextest.Keys(h.running())
	next := h.Roster.AddSuccessor(partition, founders...)
	if h.random.IntN(3) == 0 {
		h.Roster.AddRival(next.Number, partition, founders[1:]...)
	}
	all := h.Roster.Current().Successors()
	h.at = all[len(all)-1]
	h.awaitServing(h.at)
	h.Roster.Leave(h.gw.Key, h.at.ID)
	for _, key := range slices.Sorted(maps.Keys(h.current)) {
		upload := h.current[key]
		h.earlier = append(h.earlier, upload)
		if h.random.IntN(4) == 0 {
			delete(h.current, key)
			continue
		}
		h.in(h.at).put(key, key, upload.ID)
	}
	h.Roster.Restored(h.gw.Key, h.at.ID)
}

func (h *history) letGo() {
	h.Roster.LetGo(h.gw.Member.Key(), h.at.ID)
	h.earlier = nil
}

// check returns how many uploads are garbage.
func (h *history) check() int {
	garbage, _ := h.holder.Poll(h.t.Context(), h.Bucket.Partition(), h.uploads) // then there is none
	for _, needed := range slices.AppendSeq(slices.Clone(h.earlier), maps.Values(h.current)) {
		if slices.Contains(garbage.Unopposed, needed.ID) {
			h.t.Fatalf("an upload of generation %x is garbage, with the owner in successor %d", needed.Generation, h.at.Number)
		}
	}
	return len(garbage.Unopposed)
}

// finish expects all the rest to become garbage.
func (h *history) finish() {
	h.startAll()
	if h.at.Number > 0 {
		h.letGo()
	}
	h.awaitServing(h.at)
	for key := range 6 {
		h.write(fmt.Sprint(key))
	}
	time.Sleep(outlast)
	if got := h.check(); got != len(h.uploads)-len(h.current) || len(h.current) != 6 {
		h.t.Fatalf("of %d uploads, %d are current and %d are garbage", len(h.uploads), len(h.current), got)
	}
	h.t.Logf("%d uploads, %d successors", len(h.uploads), len(h.Roster.Current().Successors()))
}
