package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/repair"
	"keyroute.example/keyroute/lab/metrics"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

const (
	poll = 500 * time.Millisecond
	// patience bounds every wait.
	patience = 6 * time.Minute
	// ripening lets preloaded blocks outgrow the age at which repair leaves them to their writers.
	ripening = 40 * time.Second

	sentMetric = "keyroute_repair_bytes_total"
)

var drills = map[string]func(*drill){
	"loss": (*drill).loss, "household": (*drill).household, "return": (*drill).comeBack, "second": (*drill).second,
	"naps": (*drill).naps, "scrub": (*drill).scrub, "retire": (*drill).retire, "grow": (*drill).grow, "collect": (*drill).collect,
	"full": (*drill).full, "crowd": (*drill).crowd, "tight": (*drill).tight, "restore": (*drill).restore, "album": (*drill).album,
	"habits": (*drill).habits,
}

// drill remembers its failures. After an error of the lab's own, its steps do nothing.
type drill struct {
	*run.Lab
	ctx     context.Context
	abort   context.CancelCauseFunc
	out     io.Writer
	timers  config.Timers
	laptops []*run.Node
	before  census
	misses  []error
}

// Run preloads a workload's cooperative and carries out a drill, without the workload's requests or
// faults. It fails if the cooperative falls short of what the drill expects.
func Run(ctx context.Context, name string, w *workload.Workload, opts run.Options, out io.Writer) error {
	opts.Adjust.NoFaults = true
	if name == "habits" {
		w, opts = keepHabits(*w, opts)
	}
	if opts.Members = false; !slices.Contains([]string{"loss", "household", "return", "second"}, name) {
		return play(ctx, name, w, opts, out)
	}
	// Shared buckets are spread over all homes, and one member's backups lie on a few. Repair differs between them.
	_, _ = fmt.Fprintln(out, "With private backups:")
	private := play(ctx, name, w, opts, out)
	_, _ = fmt.Fprintln(out, "With shared buckets:")
	opts.Members = true
	return errors.Join(private, play(ctx, name, w, opts, out))
}

func play(ctx context.Context, name string, w *workload.Workload, opts run.Options, out io.Writer) error {
	l, ctx, err := run.Open(ctx, w, opts)
	if err != nil {
		return err
	}
	defer l.Close(nil)
	d := &drill{Lab: l, out: out}
	d.ctx, d.abort = context.WithCancelCause(ctx)
	defer d.abort(nil)
	d.laptops = slices.DeleteFunc(slices.Clone(l.Nodes), func(n *run.Node) bool { return n.Role != workload.Laptop })
	settings, err := config.Load(d.laptops[0].Dir)
	if err != nil {
		return err
	}
	d.timers = settings.Timers
	if name == "grow" {
		d.withhold()
	}
	if _, _, err := l.Preload(ctx); err != nil {
		return err
	}
	l.Net.Shape(true)
	d.sleep(ripening)
	d.before = d.census()
	drills[name](d)
	return errors.Join(append(d.misses, context.Cause(d.ctx))...)
}

func (d *drill) say(format string, args ...any) {
	if d.ctx.Err() == nil {
		_, _ = fmt.Fprintf(d.out, format+"\n", args...)
	}
}

// expect prints a finding, and fails the drill unless it is as it should be.
func (d *drill) expect(ok bool, format string, args ...any) {
	if d.say(format, args...); !ok && d.ctx.Err() == nil {
		d.misses = append(d.misses, fmt.Errorf("missed: "+format, args...))
	}
}

func (d *drill) check(err error) bool {
	if err != nil {
		d.abort(err)
	}
	return err == nil
}

func (d *drill) sleep(length time.Duration) {
	select {
	case <-d.ctx.Done():
	case <-time.After(length):
	}
}

// await returns how long it took until done.
func (d *drill) await(what string, done func() bool) time.Duration {
	start := time.Now()
	for ; d.ctx.Err() == nil && !done(); d.sleep(poll) {
		if time.Since(start) > patience {
			d.abort(fmt.Errorf("not within %v: %s", patience, what))
		}
	}
	return time.Since(start).Round(100 * time.Millisecond)
}

// compressed is a span of real life in the workload's time.
func (d *drill) compressed(length time.Duration) time.Duration {
	return time.Duration(float64(length) / d.Plan.Workload.Time.Compression)
}

func (d *drill) home(home int) []*run.Node {
	return slices.DeleteFunc(slices.Clone(d.laptops), func(n *run.Node) bool { return n.Home != home })
}

// lastHome is the last of the workload's host homes.
func (d *drill) lastHome() int { return d.laptops[len(d.laptops)-1].Home }

// fullest is the home that held the most at the start, or with a rank of 1 the next.
func (d *drill) fullest(rank int) int {
	homes := make([]int, d.lastHome()+1)
	for i := range homes {
		homes[i] = i
	}
	slices.SortStableFunc(homes, func(a, b int) int { return cmp.Compare(d.before.bytes(d.home(b)), d.before.bytes(d.home(a))) })
	return homes[rank]
}

// get reads a path of every awake laptop's control API. Calls of read do not overlap.
func (d *drill) get(path string, read func(*run.Node, io.Reader) error) {
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	for _, n := range d.laptops {
		if n.State() == run.Crashed {
			d.abort(fmt.Errorf("%s has crashed", n.Name))
		} else if n.State() == run.Awake {
			calls.Go(func() {
				body, err := open(d.ctx, n, path)
				if d.check(err) {
					defer body.Close()
					mu.Lock()
					defer mu.Unlock()
					d.check(read(n, body))
				}
			})
		}
	}
	calls.Wait()
}

func open(ctx context.Context, n *run.Node, path string) (io.ReadCloser, error) {
	client, err := control.Dial(n.Dir)
	if err != nil {
		return nil, err
	}
	client.HTTP = &http.Client{Transport: &http.Transport{DialContext: n.Namespace.DialContext, DisableKeepAlives: true}}
	return client.Open(ctx, http.MethodGet, path, nil)
}

// start starts laptops again, and waits until they answer.
func (d *drill) start(nodes []*run.Node) {
	for _, n := range nodes {
		d.check(n.Start())
	}
	for _, n := range nodes {
		d.await(n.Name+" starts", func() bool {
			body, err := open(d.ctx, n, "/v1/repair")
			return err == nil && body.Close() == nil
		})
	}
}

// metric sums a series by home.
func (d *drill) metric(series string) (byHome map[int]float64, total float64) {
	byHome = map[int]float64{}
	d.get("/metrics", func(n *run.Node, body io.Reader) error {
		text, err := io.ReadAll(body)
		if value, ok := metrics.Parse(string(text))[series]; ok {
			byHome[n.Home], total = byHome[n.Home]+value, total+value
		}
		return err
	})
	return byHome, total
}

func (d *drill) sent() float64 {
	_, total := d.metric(sentMetric)
	return total
}

func (d *drill) progress() map[*run.Node]repair.Progress {
	all := map[*run.Node]repair.Progress{}
	d.get("/v1/repair", func(n *run.Node, body io.Reader) error {
		var p repair.Progress
		err := json.NewDecoder(body).Decode(&p)
		all[n] = p
		return err
	})
	return all
}

// census is the awake laptops' copies of each block, without spare ones.
type census map[string]map[*run.Node]control.Block

func (d *drill) census() census {
	c := census{}
	d.get("/v1/blocks", func(n *run.Node, body io.Reader) error {
		for lines := json.NewDecoder(body); lines.More(); {
			var b control.Block
			if err := lines.Decode(&b); err != nil {
				return err
			}
			if b.Spare {
				continue
			}
			name := b.ID
			if c[name] == nil {
				c[name] = map[*run.Node]control.Block{}
			}
			c[name][n] = b
		}
		return nil
	})
	return c
}

func (c census) homes(name string) int {
	homes := map[int]bool{}
	for n := range c[name] {
		homes[n.Home] = true
	}
	return len(homes)
}

// bytes adds up the copies that some laptops hold.
func (c census) bytes(on []*run.Node) (total float64) {
	for _, copies := range c {
		for _, n := range on {
			total += float64(copies[n].Size)
		}
	}
	return total
}

// copies is the fewest homes, and the most laptops, that now have any one preloaded block. Orphans of
// the preload, which never had three copies and are collected, are left out.
func (d *drill) copies() (fewest, most int) {
	now, fewest := d.census(), len(d.laptops)
	for name := range d.before {
		if d.before.homes(name) >= 3 {
			fewest, most = min(fewest, now.homes(name)), max(most, len(now[name]))
		}
	}
	return fewest, most
}

func (d *drill) inThreeHomes() bool {
	fewest, _ := d.copies()
	return fewest >= 3
}

// awaitExactlyThree waits until no block has more than three copies, and expects none to fall short meanwhile.
func (d *drill) awaitExactlyThree() time.Duration {
	least := 3
	took := d.await("exactly three copies", func() bool {
		fewest, most := d.copies()
		if fewest < 3 { // a census is no snapshot: a block can move from a laptop not yet read to one that has been
			fewest, most = d.copies()
		}
		least = min(least, fewest)
		return fewest == 3 && most == 3
	})
	d.expect(least == 3, "fewest homes that any block was seen in: %d", least)
	return took
}
