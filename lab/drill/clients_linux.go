package drill

import (
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// member runs real S3 clients beside a gateway, with the settings that `keyroute settings` prints.
type member struct {
	*drill
	gateway *run.Node
	dir     string
	sums    [][sha256.Size]byte // of the files that it has made
	awake   []*run.Node
}

// newMember makes so many files, and has a script store them while the lines are not shaped.
func (d *drill) newMember(files, size int, store string) *member {
	m := &member{drill: d, gateway: d.Nodes[slices.IndexFunc(d.Nodes, func(n *run.Node) bool { return n.Role == workload.Gateway })]}
	m.dir, m.awake = filepath.Join(m.gateway.Dir, "client"), slices.Clone(d.laptops)
	d.Plan.Rand("lids").Shuffle(len(m.awake), func(i, j int) { m.awake[i], m.awake[j] = m.awake[j], m.awake[i] })
	d.check(os.MkdirAll(filepath.Join(m.dir, "files"), 0o700))
	contents, data := rand.NewChaCha8([32]byte{}), make([]byte, size)
	for i := range files {
		_, _ = io.ReadFull(contents, data) // never fails
		m.sums = append(m.sums, sha256.Sum256(data))
		d.check(os.WriteFile(filepath.Join(m.dir, "files", strconv.Itoa(i)), data, 0o600))
	}
	d.Net.Shape(false)
	_, err := m.shell(patience, store)
	d.check(err)
	d.check(os.RemoveAll(filepath.Join(m.dir, "files")))
	d.sleep(ripening)
	d.Net.Shape(true)
	return m
}

func (m *member) shell(limit time.Duration, script string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(m.ctx, limit)
	defer cancel()
	start := time.Now()
	err := m.gateway.Shell(ctx, m.dir, script, m.out)
	return time.Since(start).Round(time.Second), err
}

// closeLids closes one a second, until a share of all laptops sleep.
func (m *member) closeLids(share float64) {
	for ; float64(len(m.laptops)-len(m.awake)+1) <= share*float64(len(m.laptops)); m.awake = m.awake[1:] {
		m.awake[0].Sleep()
		m.sleep(time.Second)
	}
}

// whole counts the files that have come back unchanged.
func (m *member) whole() (n int) {
	for i, sum := range m.sums {
		if data, err := os.ReadFile(filepath.Join(m.dir, "files", strconv.Itoa(i))); err == nil && sha256.Sum256(data) == sum {
			n++
		}
	}
	return n
}

// restore has restic back up a gigabyte, and restore it by day and with 30% of the laptops asleep.
func (d *drill) restore() {
	const files, size = 50, 20_000_000
	m := d.newMember(files, size, "restic init --quiet; exec restic backup files --quiet --no-cache")
	for _, share := range []float64{0, 0.3} {
		m.closeLids(share)
		took, err := m.shell(patience, "exec restic restore latest --target . --quiet --no-cache")
		d.expect(err == nil && m.whole() == files, "with %.0f%% asleep, restic restored %d of %d files in %v: %.0f Mbit/s of the line's %.0f",
			100*share, m.whole(), files, took, files*size*8/1e6/took.Seconds(), d.Plan.Homes[m.gateway.Home].DownMbit)
		d.check(os.RemoveAll(filepath.Join(m.dir, "files")))
	}
}

// album has rclone fetch photos with half of the laptops asleep. Those that cannot be read must not hold up the rest.
func (d *drill) album() {
	const files, size, limit = 400, 1_000_000, 75 * time.Second
	const fetch = "rclone copy keyroute:album files --log-file log"
	// The settings define a function called rclone, which exec passes by. The function's child would outlive its shell.
	const defaults, printed = "exec " + fetch, fetch + " --retries 1 --max-duration 75s"
	m := d.newMember(files, size, "exec rclone copy files keyroute:album --quiet")
	m.closeLids(0.5)
	_, _ = m.shell(limit, defaults) // it fails if any photo sleeps
	d.say("with its defaults, rclone fetched %d of %d photos in %v", m.whole(), files, limit)
	d.check(os.RemoveAll(filepath.Join(m.dir, "files")))
	took, _ := m.shell(limit, printed)
	first := m.whole()
	_, _ = m.shell(limit, printed)
	d.expect(took < limit && first == m.whole(), "with the printed settings, one pass fetched %d in %v, and a second %d more", first, took, m.whole()-first)
}
