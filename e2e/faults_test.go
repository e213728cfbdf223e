//go:build unix

package e2e

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	indexhost "keyroute.example/keyroute/internal/index/host"
)

var (
	faultRounds = flag.Int("fault-rounds", 1, "how many times TestFaultsUnderLoad makes each fault")
	faultSeed   = flag.Uint64("fault-seed", 1, "the seed of its requests and victims")
)

const contendedKeys = 4

// access is a read or a write of one key. A version is known by its ETag, and absence by "".
type access struct {
	key, etag string
	write     bool
}

// history is what the clients were told.
type history struct {
	t     *testing.T
	began time.Time

	mu       sync.Mutex
	ops      []porcupine.Operation
	etags    map[[md5.Size]byte]string // by content
	answered map[string]int
	refused  int
}

func (h *history) note(kind string, call time.Time, err error, accesses ...access) {
	end := int64(time.Since(h.began))
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		h.answered[kind]++
	} else {
		h.refused, end = h.refused+1, math.MaxInt64 // a write that failed may take effect at any later time
	}
	for _, a := range accesses {
		if err == nil || a.write {
			h.ops = append(h.ops, porcupine.Operation{Input: a, Call: int64(call.Sub(h.began)), Return: end})
		}
	}
}

// request makes one request of a kind, and reports whether it was answered.
func (h *history) request(b *coop.Bucket, kind, key string, random *rand.Rand) error {
	content := coop.Random(fmt.Sprint(random.Uint64()), 100+random.IntN(100_000))
	sum, call := md5.Sum(content), time.Now()
	a := access{key: key, write: true}
	wrote := func(etag string) {
		h.mu.Lock()
		defer h.mu.Unlock()
		a.etag, h.etags[sum] = etag, etag
	}
	ctx, cancel := context.WithTimeout(h.t.Context(), 20*time.Second)
	defer cancel()
	var err error
	switch kind {
	case "put":
		wrote(etag(content))
		err = b.Put(key, content)
	case "multipart":
		wrote(fmt.Sprintf(`"%x-1"`, md5.Sum(sum[:])))
		err = putInOnePart(ctx, b, key, content)
	case "delete":
		err = b.Delete(key)
	case "get":
		a.write = false
		if content, err = b.Get(key); err == nil {
			h.mu.Lock()
			if a.etag = h.etags[md5.Sum(content)]; a.etag == "" {
				h.t.Errorf("%s holds %d bytes that nobody wrote", key, len(content))
			}
			h.mu.Unlock()
		}
	case "head":
		a.write = false
		var head *s3.HeadObjectOutput
		if head, err = b.Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.Name, Key: &key}); err == nil {
			a.etag = *head.ETag
		}
	case "list":
		listed, err := b.List()
		var reads []access
		for i := range contendedKeys {
			reads = append(reads, access{key: fmt.Sprint(i), etag: listed[fmt.Sprint(i)]})
		}
		h.note(kind, call, err, reads...)
		return err
	}
	if errors.As(err, new(*types.NoSuchKey)) || errors.As(err, new(*types.NotFound)) {
		err = nil
	}
	h.note(kind, call, err, a)
	return err
}

func putInOnePart(ctx context.Context, b *coop.Bucket, key string, content []byte) error {
	upload, err := b.Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.Name, Key: &key})
	if err != nil {
		return err
	}
	part, err := b.Client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &b.Name, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(content),
	})
	if err != nil {
		return err
	}
	_, err = b.Client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &b.Name, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: aws.Int32(1)}}},
	})
	return err
}

func (h *history) check() {
	model := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			a := input.(access)
			return a.write || a.etag == state, a.etag
		},
	}
	read := map[string]bool{}
	for _, op := range h.ops {
		a := op.Input.(access)
		read[a.etag] = read[a.etag] || !a.write
	}
	for i := range contendedKeys {
		// A failed write that nobody saw can always be placed last.
		ops := slices.DeleteFunc(slices.Clone(h.ops), func(op porcupine.Operation) bool {
			a := op.Input.(access)
			return a.key != fmt.Sprint(i) || op.Return == math.MaxInt64 && !read[a.etag]
		})
		if verdict := porcupine.CheckOperationsTimeout(model, ops, time.Minute); verdict != porcupine.Ok {
			h.t.Errorf("key %d, %d operations: %s", i, len(ops), verdict)
		}
	}
	h.t.Logf("answered %v; refused %d", h.answered, h.refused)
}

// Gateways fight over a few keys while their nodes are killed, frozen and given old or empty disks.
func TestFaultsUnderLoad(t *testing.T) {
	const gateways = 3
	c := coop.Start(t, "--laptops-per-home", "1", "--gateways", fmt.Sprint(gateways))
	views := []*coop.Bucket{c.Gateway(0).CreateBucket("contended"), c.Gateway(1).Bucket("contended"), c.Gateway(2).Bucket("contended")}
	h := &history{t: t, began: time.Now(), etags: map[[md5.Size]byte]string{}, answered: map[string]int{}}
	kinds := []string{"put", "put", "put", "multipart", "delete", "get", "get", "get", "head", "head", "list", "list"}
	running, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i := range 2 * gateways {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(*faultSeed, uint64(i))); running.Err() == nil; time.Sleep(30 * time.Millisecond) {
				if h.request(views[i%gateways], kinds[random.IntN(len(kinds))], fmt.Sprint(random.IntN(contendedKeys)), random) != nil {
					time.Sleep(time.Second)
				}
			}
		})
	}

	random := rand.New(rand.NewPCG(*faultSeed, math.MaxUint64))
	recovered := func() {
		for key := range contendedKeys {
			coop.Eventually(t, time.Minute, func() error { return h.request(views[key%gateways], "get", fmt.Sprint(key), random) })
		}
	}
	faults := newFaults(t, c, random)
	for range *faultRounds {
		for _, fault := range faults {
			time.Sleep(time.Second)
			fault()
			recovered()
		}
	}
	stop()
	clients.Wait()
	recovered()
	h.check()
	for _, kind := range kinds {
		if h.answered[kind] == 0 {
			t.Errorf("no %s was answered", kind)
		}
	}
}

func newFaults(t *testing.T, c *coop.Coop, random *rand.Rand) []func() {
	hosts := c.Hosts()
	some := func(n int) []*coop.Node {
		picked := slices.Clone(hosts)
		random.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
		return picked[:n]
	}
	each := func(nodes []*coop.Node, do func(*coop.Node)) {
		for _, n := range nodes {
			do(n)
		}
	}
	restart := func(nodes []*coop.Node) {
		var started sync.WaitGroup
		each(nodes, func(n *coop.Node) { started.Go(n.Restart) })
		started.Wait()
	}
	freeze := func(nodes ...*coop.Node) {
		each(nodes, (*coop.Node).Pause)
		time.Sleep(3 * time.Second)
		each(nodes, (*coop.Node).Resume)
	}
	// One disk may go bad, so the same host's always does: the one with the most seats in use.
	victim := slices.MaxFunc(hosts, func(a, b *coop.Node) int { return usedSeats(t, a) - usedSeats(t, b) })
	saved := t.TempDir()
	replaceDisk := func(with string) {
		for _, part := range []string{"index", "blocks"} {
			coop.Must(t, os.RemoveAll(filepath.Join(victim.Dir, part)))
			if with != "" {
				coop.Must(t, os.CopyFS(filepath.Join(victim.Dir, part), os.DirFS(filepath.Join(with, part))))
			}
		}
	}
	return []func(){
		func() { // copy a disk, and come back with a clock that is hours out
			victim.Kill()
			saved = t.TempDir()
			for _, part := range []string{"index", "blocks"} {
				coop.Must(t, os.CopyFS(filepath.Join(saved, part), os.DirFS(filepath.Join(victim.Dir, part))))
			}
			settings, err := config.Load(victim.Dir)
			coop.Must(t, err)
			settings.ClockOffset = config.Duration(time.Duration(random.IntN(2)*10-5) * time.Hour)
			coop.Must(t, config.Save(victim.Dir, settings))
			victim.Restart()
		},
		func() { freeze(some(2)...) },
		func() { freeze(append(some(4), c.Gateway(1))...) },
		func() {
			killed := append(some(2), c.Gateway(0))
			each(killed, (*coop.Node).Kill)
			time.Sleep(2 * time.Second)
			restart(killed)
		},
		func() { victim.Kill(); replaceDisk(saved); victim.Restart() },
		func() { victim.Kill(); replaceDisk(""); victim.Restart() },
		func() { // a power cut, after which one disk is old
			each(c.Nodes, (*coop.Node).Pause)
			each(c.Nodes, (*coop.Node).Kill)
			replaceDisk(saved)
			restart(c.Nodes)
		},
	}
}

// usedSeats counts the seats that a host serves in partitions that hold records.
func usedSeats(t *testing.T, n *coop.Node) int {
	var seats []indexhost.SeatStatus
	coop.Must(t, n.Control().Get(t.Context(), "/v1/seats", &seats))
	return len(slices.DeleteFunc(seats, func(s indexhost.SeatStatus) bool { return !s.Serving || s.Records == 0 }))
}
