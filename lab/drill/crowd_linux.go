package drill

import (
	"bytes"
	"crypto/rand"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// crowdWriters is how many PUTs are in flight, as in a preload.
const crowdWriters = 128

// crowd moves the laptops to slow, cold disks, and has every gateway write new objects to one bucket at once.
func (d *drill) crowd() {
	f := &fullHosts{drill: d, disks: map[*run.Node]*disk.Disk{}, traffic: d.newTraffic()}
	defer f.close()
	for _, n := range d.laptops {
		if !d.check(f.move(n)) || !d.check(f.cool(n)) {
			return
		}
	}
	t, bucket, content := f.traffic, d.Plan.Buckets[0].Name, make([]byte, d.Plan.Objects[0].Size)
	d.start(d.laptops)
	for _, name := range []string{"The first half minute", "The second"} {
		f.phase(name, func() {
			var writers sync.WaitGroup
			for i, start := 0, time.Now(); i < crowdWriters; i++ {
				writers.Go(func() {
					for client := t.gateways[i%len(t.gateways)].S3(); time.Since(start) < time.Minute/2 && d.ctx.Err() == nil; {
						sent := time.Now()
						_, err := client.PutObject(d.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new(rand.Text()), Body: bytes.NewReader(content)})
						t.note(workload.Put, time.Since(sent), err == nil)
					}
				})
			}
			writers.Wait()
		})
	}
}
