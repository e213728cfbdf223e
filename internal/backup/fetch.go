package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// restarts is how often restic is run again if it cannot go on. A tag or a prune may just have moved what it reads.
const restarts = 2

// Why a file is missing.
const (
	whyLost     = "a part of it is lost or damaged in the bucket"
	whyAsleep   = "the laptops that hold it do not answer"
	whyInTheWay = "something else has its name here, and was left as it is"
	whyUnequal  = "this disk does not give back what was written"
)

// cannotMake matches restic's complaint about a link, a pipe or a device.
var cannotMake = regexp.MustCompile(`^(symlink|mkfifo|mknod) `)

// source is one of the snapshots that a restore reads: the backup's own, or its supplement.
type source struct {
	*restore
	isLate bool
	wanted *item // all that is to be restored
	// lost are the files that restic's index lacks a part of, once that has been looked up. restic would stop at one.
	lost       []string
	knowsLost  bool
	total, had int64 // bytes
}

func (f *source) id() string {
	if f.isLate {
		return f.backup.supplement
	}
	return f.backup.ID
}

// above is the folder of the backup that the restore's folder stands for.
func (f *source) above() string { return path.Dir(f.Path) }

func (f *source) staging() string { return filepath.Join(f.folder, workFolder, "filling") }

// survey lists what is to be restored, and sees which of it the restore's folder has already.
func (f *source) survey(ctx context.Context) (err error) {
	if f.backup.supplement != "" { // the path may be in just one of the two
		hasAny := false
		err := f.walkOne(ctx, Spot{Ref{f.backup.Repository, f.id()}, f.Path}, func(Entry) { hasAny = true })
		if err == nil && !hasAny {
			f.wanted = new(item)
			return nil
		}
	}
	patterns := exclusions(new(item).at(strings.TrimPrefix(f.Path, f.above())))
	f.wanted, err = f.compare(ctx, f.folder, patterns, false)
	return err
}

// fetch restores all that is wanted, and names what it cannot.
func (f *source) fetch(ctx context.Context) error {
	f.wanted.want(false)
	if f.total = f.wanted.wantedBytes; f.total > f.batchBytes {
		f.findTies(ctx)
	}
	// A second round makes copies of a file where the disk has no hard links, and finds what a prune has moved.
	for round, left := 0, f.wanted.wanted; left > 0; round++ {
		f.wanted.want(round > 0 || f.foldsCase())
		for _, b := range f.wanted.batches(f.batchBytes) {
			if err := f.fetchBatch(ctx, b); err != nil {
				return err
			}
		}
		before := left
		f.wanted.want(false)
		if left = f.wanted.wanted; left == before && round > 0 {
			break
		}
	}
	f.report()
	return nil
}

// foldsCase reports whether the disk takes a for A. restic would write two files into one there.
func (f *source) foldsCase() bool {
	_, err := os.Lstat(filepath.Join(f.folder, strings.ToUpper(workFolder)))
	return err == nil
}

// findTies does its best. If the listing fails, two names of a file may come back as two files.
func (f *source) findTies(ctx context.Context) {
	type file struct {
		likeness
		inode uint64
	}
	first := map[file]*item{}
	_ = f.walkOne(ctx, Spot{Ref{f.backup.Repository, f.id()}, f.Path}, func(e Entry) {
		if e.Type != "file" || e.Inode == 0 {
			return
		}
		key := file{likeness{e.Size, e.Modified.UnixNano()}, e.Inode}
		it := f.wanted.at(strings.TrimPrefix(e.Path, f.above()))
		if first[key] == nil {
			first[key] = it
		} else {
			tie(first[key], it)
		}
	}, "--recursive")
}

func (f *source) fetchBatch(ctx context.Context, b batch) error {
	if err := f.checkFolder(); err != nil {
		return err
	}
	if err := f.ensurePinned(ctx); err != nil {
		return err
	}
	complaints, err := f.fill(ctx, b)
	if err != nil {
		return err
	}
	got, err := f.compare(ctx, f.staging(), f.patternsFor(b), true)
	if err != nil {
		return err
	}
	if err := handOver(f.staging(), f.folder, got); err != nil {
		return err
	}
	for _, top := range b.items {
		top.each(func(it *item) { f.account(it, it.twin(got), complaints.of(it)) })
	}
	if err := removeTree(f.staging()); err != nil {
		return err
	}
	if complaints.isFull {
		return errors.New("the disk is full. Make room, or move the folder to a larger disk and give it to --into")
	}
	return nil
}

// account notes what a batch has done with an item. got is its twin among what was handed over, and may be nil.
func (f *source) account(it, got *item, said complaint) {
	if !it.counts() || it.isUnlisted {
		return
	}
	if got != nil {
		it.found = got.found
	}
	switch {
	case it.isDone():
		f.had += it.size
		if said.why != "" {
			f.result.Bare++
		}
	case got != nil && got.reason() != "":
		it.why, it.isSettled = got.reason(), got.reason() == whyInTheWay
	case got == nil && f.knowsLost, got != nil && got.names < it.names:
		it.why, it.isSettled = whyLost, true
	default:
		it.why, it.isBeyond, it.isSettled = cmp.Or(said.why, whyUnequal), said.isBeyond, said.isBeyond
	}
}

// report names all that is not restored.
func (f *source) report() {
	f.wanted.each(func(it *item) {
		if !it.isUnlisted && (!it.counts() || it.isDone()) {
			return
		}
		where, why := path.Join(f.above(), it.path()), cmp.Or(it.why, whyUnequal)
		if why == whyLost {
			f.hasMetDamage()
		}
		if it.isBeyond {
			f.result.Missing = append(f.result.Missing, Missing{where, why})
		} else {
			f.lack(where, why)
		}
	})
}

func (f *source) patternsFor(b batch) []string {
	patterns := exclusions(b.items...)
	for _, lost := range f.lost {
		if below, isWithin := strings.CutPrefix(lost, strings.TrimSuffix(f.above(), "/")+"/"); isWithin {
			patterns = append(patterns, literal("/"+below))
		}
	}
	return patterns
}

// complaint is what restic has said of one item.
type complaint struct {
	why      string
	isBeyond bool
}

// outcome is what restic has said of the items in a run that it has ended.
type outcome struct {
	byPath map[string]complaint
	isFull bool
}

// of also looks at the folders above.
func (o outcome) of(it *item) complaint {
	if len(o.byPath) == 0 {
		return complaint{}
	}
	if said, ok := o.byPath[it.path()]; ok || it.parent == nil {
		return said
	}
	return o.of(it.parent)
}

// fill has restic write a batch into the staging folder.
func (f *source) fill(ctx context.Context, b batch) (outcome, error) {
	follow := func(m message) {
		if m.Type == "status" && f.total > 0 && !f.isLate {
			f.progress(min(100, int64(100*(float64(f.had)+m.Done*float64(b.bytes))/float64(f.total))))
		}
	}
	for try := 0; ; try++ {
		if err := prepareStaging(f.staging()); err != nil {
			return outcome{}, err
		}
		said, err := f.run(ctx, f.staging(), f.patternsFor(b), follow, "--sparse")
		if again, err := f.mayRestart(ctx, try, err); !again {
			return said, err
		}
		if err := f.findLost(ctx); err != nil {
			return outcome{}, err
		}
	}
}

func (f *source) findLost(ctx context.Context) error {
	f.lost, f.knowsLost = nil, true
	args := []string{"repair", "snapshots", "--dry-run", "--no-lock", f.id()}
	err := f.restic(ctx, call{repository: f.backup.Repository, args: args, line: cutTo(&f.lost), impatient: true})
	if blamesRepository(err) { // the next try shows whether that stops the restore too
		return nil
	}
	return err
}

// mayRestart takes the error of a run. If another run may do better, it looks the backup up again for that.
func (f *source) mayRestart(ctx context.Context, try int, failure error) (bool, error) {
	if failure == nil || ctx.Err() != nil || try == restarts {
		return false, failure
	}
	backup, err := f.current(ctx, f.backup)
	if err != nil {
		return false, err
	}
	if backup.supplement == "" && f.isLate {
		return false, failure
	}
	f.backup = backup
	return true, nil
}

// compare has restic read a folder's files, and compare them with the backup. restic's own --verify checks nothing once
// any file has failed. With isStaging, whatever is not right is deleted, and the rest is made to outlast a power cut.
func (f *source) compare(
	ctx context.Context, folder string, patterns []string, isStaging bool,
) (root *item, err error) {
	closeAgain, err := openUp(folder)
	defer closeAgain()
	if err != nil {
		return nil, err
	}
	take := func(m message) {
		if m.Type != "verbose_status" {
			return
		}
		it := root.at(filepath.ToSlash(m.Item))
		it.names++
		it.size += m.Size
		if m.Action == "unchanged" {
			it.equal++
		} else if m.Action == "updated" || m.Size > 0 {
			it.unequal++
		}
	}
	for try, again := 0, true; again; try++ {
		root = new(item)
		said, failure := f.run(ctx, folder, patterns, take, "--dry-run", "--verbose=2")
		if again, err = f.mayRestart(ctx, try, failure); err != nil {
			return nil, err
		}
		for path, complaint := range said.byPath {
			it := root.at(path)
			it.isUnlisted, it.why = true, complaint.why
		}
	}
	if err := findRight(folder, root, isStaging); err != nil || !isStaging {
		return root, err
	}
	return root, syncTree(folder)
}

// run runs `restic restore`. It fails only if restic has not come to the end.
func (f *source) run(
	ctx context.Context, target string, patterns []string, take func(message), flags ...string,
) (outcome, error) {
	list := filepath.Join(f.folder, workFolder, "patterns")
	defer os.Remove(list)
	if err := writePatterns(list, patterns); err != nil {
		return outcome{}, err
	}
	said, hasEnded, suspect := outcome{byPath: map[string]complaint{}}, false, f.inventory.suspecter()
	c := call{repository: f.backup.Repository}
	c.args = append([]string{
		"restore", "--json", "--no-lock", f.id() + ":" + f.above(), "--target=" + target, "--exclude-file=" + list,
	}, flags...)
	c.line = func(line []byte) {
		m := messageOf(line)
		hasEnded = hasEnded || m.Type == "summary"
		take(m)
	}
	c.complaint = func(line []byte) {
		m := messageOf(line)
		text, item := m.Error.Message, filepath.ToSlash(m.Item)
		switch isOfDisk := strings.Contains(text, asListed(target)) || noSpace.MatchString(text); {
		case !isOfDisk:
			suspect(line)
			if item != "" {
				said.byPath[item] = complaint{why: whyOf(text)}
			}
		case noSpace.MatchString(text):
			said.isFull = true
		case cannotMake.MatchString(text):
			said.byPath[item] = complaint{why: "this disk cannot hold a link, a pipe or a device", isBeyond: true}
		case said.byPath[item].why == "":
			said.byPath[item] = complaint{why: "this disk refuses it: " + causeIn(text)}
		}
	}
	err := f.restic(ctx, c)
	failure, hasFailed := errors.AsType[*resticError](err)
	if !hasFailed || !hasEnded || failure.code() != failed || failure.ownDisk != nil {
		return said, err
	}
	for item, complaint := range said.byPath {
		if complaint.why == whyLost && failure.unanswered {
			complaint.why = whyAsleep
			said.byPath[item] = complaint
		}
	}
	return said, nil
}

// whyOf takes a complaint that names no file of the disk.
func whyOf(text string) string {
	if strings.HasPrefix(text, "invalid child node name") || strings.HasPrefix(text, "node has invalid path") {
		return "this system cannot have a name that is in it"
	}
	return whyLost
}
