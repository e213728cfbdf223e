package waits

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// payload is the share of a line's rate that the packets' headers leave.
const payload = 0.935

// drainTime lets the lines carry off what the last task had ordered when it hung up.
const drainTime = time.Second

// The hosts count as having made their copies once all lines together carry under quietBytes in drainTime.
// Spare copies may trickle on, so no task waits for over mostRest.
const quietBytes, mostRest = 300e3, 90 * time.Second

// insist repeats a request that prepares a task, as the cooperative has only just started.
func insist(o *s3.Options) { o.RetryMaxAttempts = 8 }

// Options say what to time.
type Options struct {
	Tracks   []string      // the default is all
	Tasks    []string      // parts of their names; the default is all
	Size     float64       // multiplies the files' number, or the size of a single one
	Together int           // how many members work at once; they share the hosts' lines
	Patience time.Duration // for one task
}

// Wait is one task's result.
type Wait struct {
	Track   string  `json:"track"`
	Task    string  `json:"task"`
	Files   int     `json:"files"`
	MB      float64 `json:"mb"`
	Seconds float64 `json:"seconds"`
	Limit   float64 `json:"limit_s"` // what the lines and their delays allow
	SentMB  float64 `json:"sent_mb"` // on the member's line, with headers
	Failure string  `json:"failure,omitempty"`
}

// Tracks names them all.
func Tracks() (names []string) {
	for _, t := range tracks {
		names = append(names, t.name)
	}
	return names
}

// Measure starts the workload's cooperative, without its data, requests or faults, and times the tasks. A task that
// fails is a result, and ends its track. One that brings back wrong bytes is an error.
func Measure(ctx context.Context, w *workload.Workload, lab run.Options, o Options) ([]Wait, error) {
	for _, name := range o.Tracks {
		if !slices.Contains(Tracks(), name) {
			return nil, fmt.Errorf("there is no track %q; the tracks are %s", name, strings.Join(Tracks(), ", "))
		}
	}
	lab.Adjust.NoFaults, lab.Members = true, true
	l, ctx, err := run.Open(ctx, w, lab)
	if err != nil {
		return nil, err
	}
	defer l.Close(nil)
	members, err := seat(l, o)
	if err != nil {
		return nil, err
	}
	l.Net.Shape(true)
	var disks sync.WaitGroup
	defer disks.Wait()
	spinning, stop := context.WithCancel(ctx)
	defer stop()
	disks.Go(func() { l.Spin(spinning) })
	err = l.Urgently(func() error {
		return run.Each(members, o.Together, func(m *member) error { return m.work(ctx) })
	})
	var waits []Wait
	for _, m := range members {
		waits = append(waits, m.waits...)
	}
	return waits, err
}

// member works through one track, on a gateway of their own.
type member struct {
	track
	lab     *run.Lab
	options Options
	gateway *run.Node
	dir     string
	names   []string
	bytes   int64
	waits   []Wait

	guest        *run.Node // once the bucket is shared
	guestsBucket string
}

func isGatewayOf(n *run.Node, group string) bool {
	return n.Role == workload.Gateway && n.Group == group
}

func seat(l *run.Lab, o Options) (members []*member, err error) {
	free := slices.Clone(l.Nodes)
	for _, t := range tracks {
		if len(o.Tracks) > 0 && !slices.Contains(o.Tracks, t.name) {
			continue
		}
		i := slices.IndexFunc(free, func(n *run.Node) bool { return isGatewayOf(n, t.group) })
		if i < 0 {
			return nil, fmt.Errorf("the workload has no gateway of the group %q left for the track %q", t.group, t.name)
		}
		members = append(members, &member{track: t, lab: l, options: o, gateway: free[i], dir: filepath.Join(l.Scratch(), t.name)})
		free = slices.Delete(free, i, i+1)
	}
	return members, nil
}

func (m *member) bucket() string { return "waits-" + m.name }

func (m *member) work(ctx context.Context) error {
	defer os.RemoveAll(m.dir)
	if err := m.makeFiles(); err != nil {
		return err
	}
	m.rest() // a new cooperative is busy founding its partitions
	if _, err := m.gateway.S3().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(m.bucket())}, insist); err != nil {
		return err
	}
	for _, t := range m.tasks {
		named := func(part string) bool { return strings.Contains(t.name, part) }
		if len(m.options.Tasks) > 0 && !slices.ContainsFunc(m.options.Tasks, named) {
			continue
		}
		wait, err := m.median(ctx, t)
		if err != nil {
			return fmt.Errorf("%s: %s: %w", m.name, t.name, err)
		}
		m.waits = append(m.waits, wait)
		m.lab.Logf("%s: %s took %.2f s and sent %.1f MB %s", m.name, t.name, wait.Seconds, wait.SentMB, wait.Failure)
		if wait.Failure != "" { // the later tasks need what this one was to do
			return context.Cause(ctx)
		}
		if t.move == down {
			t.check = "diff -rq files back"
		}
		if t.check != "" {
			if err := m.shell(ctx, t.check); err != nil {
				return fmt.Errorf("%s: %s had a wrong result: %w", m.name, t.name, err)
			}
		}
		if err := errors.Join(os.RemoveAll(filepath.Join(m.dir, "back")), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) makeFiles() error {
	count, median := max(1, int(float64(m.files.count)*m.options.Size)), float64(m.files.median)
	if m.files.count == 1 {
		count, median = 1, median*m.options.Size
	}
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return err
	}
	contents := rand.NewChaCha8(m.lab.Plan.Secret("files", m.name))
	sizes := m.lab.Plan.Rand("file sizes", m.name)
	for i := range count {
		name := fmt.Sprintf("d%02d/f%04d", i/albumPage, i)
		m.names = append(m.names, name)
		if median == 0 {
			continue
		}
		data := make([]byte, max(1, int(median*math.Exp(m.files.sigma*sizes.NormFloat64()))))
		_, _ = contents.Read(data) // never fails
		path := filepath.Join(m.dir, "files", name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
			return err
		}
		m.bytes += int64(len(data))
	}
	return nil
}

// median times a task as often as it asks, or until it fails.
func (m *member) median(ctx context.Context, t task) (Wait, error) {
	if t.later {
		m.rest()
	}
	var waits []Wait
	for range max(t.times, 1) {
		time.Sleep(drainTime)
		err := m.gateway.DropCache(ctx)
		if err != nil {
			return Wait{}, err
		}
		wait, err := m.time(ctx, t)
		if err != nil || wait.Failure != "" {
			return wait, err
		}
		waits = append(waits, wait)
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return waits[len(waits)/2], nil
}

// rest waits until the lines are quiet.
func (m *member) rest() {
	for range mostRest / drainTime {
		before := m.lab.Net.Stats().Total.UpBytes
		time.Sleep(drainTime)
		if m.lab.Net.Stats().Total.UpBytes-before < quietBytes {
			return
		}
	}
}

// sent is the bytes that have left the member's home.
func (m *member) sent() int64 { return m.lab.Net.Stats().Home(m.gateway.Home).UpBytes }

func (m *member) time(ctx context.Context, t task) (Wait, error) {
	ctx, cancel := context.WithTimeout(ctx, m.options.Patience)
	defer cancel()
	var err error
	sent := m.sent()
	start := time.Now()
	if t.call != nil {
		err = t.call(ctx, m)
	} else {
		err = m.shell(ctx, t.script)
	}
	wait := Wait{
		Track: m.name, Task: t.name, Files: len(m.names), MB: float64(m.bytes) / 1e6,
		Seconds: time.Since(start).Seconds(), Limit: m.limit(t), SentMB: float64(m.sent()-sent) / 1e6,
	}
	switch {
	case errors.Is(err, errWrongAnswer):
		return wait, err
	case err != nil && ctx.Err() != nil:
		wait.Failure = "unfinished"
	case err != nil:
		wait.Failure = fmt.Sprintf("%.200s", strings.Join(strings.Fields(err.Error()), " "))
	}
	return wait, nil
}

func (m *member) shell(ctx context.Context, script string) error {
	var said strings.Builder
	if err := m.gateway.Shell(ctx, m.dir, "B="+m.bucket()+"; "+script, &said); err != nil {
		return fmt.Errorf("%w: %s", err, said.String())
	}
	return nil
}

// limit is the least that a task can take: its bytes on the narrowest line, and two round trips, or one for each page
// of a listing. All the hosts' uplinks together count as one line, which carries each byte once either way: to the
// member, or to the second home.
func (m *member) limit(t task) float64 {
	p := m.lab.Plan
	own := p.Homes[m.gateway.Home]
	var hostsMbit, hostsRTT, homes float64
	for _, h := range p.Homes {
		if h.Group != "" {
			hostsMbit, hostsRTT, homes = hostsMbit+h.UpMbit, hostsRTT+h.AccessRTT.Seconds(), homes+1
		}
	}
	trips := 2
	if t.listed {
		trips += (len(m.names) - 1) / pageKeys
	}
	limit := float64(trips) * (own.AccessRTT.Seconds() + hostsRTT/homes)
	megabits := float64(m.bytes) * 8 / 1e6 / payload
	switch t.move {
	case up:
		limit += megabits / min(own.UpMbit, hostsMbit)
	case down:
		limit += megabits / min(own.DownMbit, hostsMbit)
	case nowhere:
	}
	return limit
}
