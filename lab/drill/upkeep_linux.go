package drill

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/repair"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// eachObject visits the objects of a bucket through its creator.
func (d *drill) eachObject(bucket workload.Bucket, visit func(client *s3.Client, bucket *string, o types.Object) error) {
	client := d.Nodes[slices.IndexFunc(d.Nodes, func(n *run.Node) bool { return n.Index == bucket.Creator })].S3()
	for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &bucket.Name}); pages.HasMorePages(); {
		page, err := pages.NextPage(d.ctx)
		if !d.check(err) {
			return
		}
		for _, o := range page.Contents {
			d.check(visit(client, &bucket.Name, o))
		}
	}
}

// fetch reads an object, and reports whether it matches its ETag.
func fetch(ctx context.Context, client *s3.Client, bucket *string, o types.Object) (bool, error) {
	reply, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: o.Key})
	if err != nil {
		return false, err
	}
	defer reply.Body.Close()
	sum := md5.New()
	_, err = io.Copy(sum, reply.Body)
	return fmt.Sprintf(`"%x"`, sum.Sum(nil)) == *o.ETag, err
}

// scrub damages one copy of every fifth block: a flipped bit, a cut or a removal. It reads one bucket
// meanwhile.
func (d *drill) scrub() {
	random, originals := d.Plan.Rand("scrub"), map[string][]byte{}
	for i, name := range slices.Sorted(maps.Keys(d.before)) {
		if i%5 != 0 || d.before.homes(name) < 3 {
			continue
		}
		copies := slices.Collect(maps.Values(d.before[name]))
		path := copies[random.IntN(len(copies))].Path
		original, err := os.ReadFile(path)
		if !d.check(err) {
			return
		}
		originals[path] = original
		const charged = 36 // the member who pays for a block is not part of it
		switch damaged, at := slices.Clone(original), charged+random.IntN(len(original)-charged); len(originals) % 3 {
		case 0:
			damaged[at] ^= 1 << random.IntN(8)
			d.check(os.WriteFile(path, damaged, 0o600))
		case 1:
			d.check(os.Truncate(path, int64(at)))
		default:
			d.check(os.Remove(path))
		}
	}
	start, damaged, read, wrong := time.Now(), len(originals), 0, 0
	d.eachObject(d.Plan.Buckets[0], func(client *s3.Client, bucket *string, o types.Object) error {
		whole, err := fetch(d.ctx, client, bucket, o)
		if !whole {
			wrong++
		}
		read++
		return err
	})
	d.expect(wrong == 0, "%d objects read after the damage, %d wrong", read, wrong)
	d.await("every file is as it was", func() bool {
		maps.DeleteFunc(originals, func(path string, original []byte) bool {
			now, _ := os.ReadFile(path) // it may still be missing
			return bytes.Equal(now, original)
		})
		return len(originals) == 0
	})
	d.say("%d files mended within %v; a scrub takes %v", damaged, time.Since(start).Round(time.Second), time.Duration(d.timers.Scrub))
}

func (d *drill) command(n *run.Node, args ...string) {
	d.check(n.Command(d.ctx, d.out, args...))
}

// retire drains the first laptop and switches it off.
func (d *drill) retire() {
	n := d.laptops[0]
	held, before, start := d.before.bytes([]*run.Node{n}), d.sent(), time.Now()
	d.command(n, "retire")
	sent := d.sent() - before
	n.Kill()
	fewest, _ := d.copies()
	d.expect(fewest == 3, "%.0f MB drained in %v, sending %.2f times that; fewest homes once it is off: %d",
		held/1e6, time.Since(start).Round(time.Second), sent/held, fewest)
}

// withhold keeps a home out of the layout during the preload, for grow.
func (d *drill) withhold() {
	for _, n := range d.home(d.lastHome() - 1) {
		d.command(n, "host", "--retire")
	}
	d.sleep(5 * time.Second) // for gossip
}

// grow gives that home its weight, which to the layout is adding it.
func (d *drill) grow() {
	before, start := d.sent(), time.Now()
	var added, disks float64
	for _, n := range d.laptops {
		if disks += n.DiskGB; n.Home == d.lastHome()-1 {
			added += n.DiskGB
			d.command(n, "host", "--no-retire")
		}
	}
	d.await("copying begins", func() bool { return d.sent() > before })
	d.await("nothing is left to move", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(d.progress())), func(p repair.Progress) bool { return p.FetchBlocks+p.HandoffBlocks > 0 })
	})
	d.awaitExactlyThree()
	sent, fair := d.sent()-before, d.before.bytes(d.laptops)*added/disks
	d.expect(sent <= 1.2*fair, "moved %.2f times the home's fair share, and %.2f times what it now holds, in %v",
		sent/fair, sent/d.census().bytes(d.home(d.lastHome()-1)), time.Since(start).Round(time.Second))
}

// collect deletes the objects of one bucket. They must stay for the whole retention, and then go.
func (d *drill) collect() {
	var deleted float64
	before, sent, start := d.before.bytes(d.laptops), d.sent(), time.Now()
	d.eachObject(d.Plan.Buckets[0], func(client *s3.Client, bucket *string, o types.Object) error {
		deleted += float64(*o.Size)
		_, err := client.DeleteObject(d.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: o.Key})
		return err
	})
	var first time.Duration
	freed := 0.0
	back := func() bool {
		freed = before - d.census().bytes(d.laptops)
		if freed > 0 && first == 0 {
			first = time.Since(start).Round(time.Second)
		}
		return freed >= 3*deleted
	}
	kept := index.Retention * time.Duration(d.timers.Generation)
	for d.ctx.Err() == nil && time.Since(start) < kept && !back() {
		d.sleep(poll)
	}
	d.await("the space is back", back)
	least := kept + time.Duration(d.timers.CollectGrace)
	d.expect(first >= least && freed < 3.01*deleted,
		"%.0f MB deleted; %.3f times that freed, between %v and %v; the retention and the grace period are %v",
		deleted/1e6, freed/deleted, first, time.Since(start).Round(time.Second), least)
	sent = d.sent() - sent
	d.expect(sent == 0, "%.0f bytes were copied meanwhile", sent)
}
