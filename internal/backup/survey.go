package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/djherbis/times"

	"keyroute.example/keyroute/internal/safefile"
)

// maxFlaws is how many flaws of one backup are named.
const maxFlaws = 5

const (
	// maxRereadings is how often a survey goes back to the folders that have changed since it read them.
	maxRereadings = 50
	// dateStep is more than the step in which systems count a folder's date.
	dateStep = 10 * time.Millisecond
)

// visitor is told of each file and link that a survey finds, perhaps several times. It returns false if that has gone.
type visitor func(path string, like likeness) (isThere bool)

// survey is what the disk holds of all that the member has chosen. restic exits with 0 whatever has vanished while it
// ran, and whatever its patterns have dropped. So each backup is compared with a survey that was made before it.
type survey struct {
	// No path here has a link above it.
	folders, skipped, caches []string
	skippedNames             namePatterns
	// places are the chosen folders and the disks that are mounted in them: all that can go away as a whole.
	places []*place
	files  map[pathHash]surveyed // and links
	flaws  []string
	// read has the folders, while the survey is being made.
	read map[string]reading
	// restless is a folder that has changed again after each reading. A file may then have dodged the survey.
	restless string
}

// reading is how a folder was when its names were read.
type reading struct {
	modified time.Time
	isSteady bool // no name had gone by the time that it was looked at
	in       *place
}

type place struct {
	path     string
	isDisk   bool
	hasFiles bool
	above    *place
	mark     DiskID
}

type surveyed struct {
	likeness
	in *place
}

// likeness is what a file keeps when it is moved, or when its disk is plugged in again.
type likeness struct{ size, modified int64 }

// pathHash stands for a path, so that a survey of a million files takes tens of megabytes and not hundreds.
type pathHash uint64

var pathSeed = maphash.MakeSeed()

// hashOf takes a path within a backup.
func hashOf(path string) pathHash { return pathHash(maphash.String(pathSeed, asListed(path))) }

// asListed replaces each byte that is not UTF-8, as restic's listings do.
func asListed(path string) string { return string([]rune(path)) }

// surveyOf reads the chosen folders. visit may be nil.
func surveyOf(ctx context.Context, chosen Settings, visit visitor) (*survey, error) {
	paths, names := splitSkipped(chosen.Skipped)
	v := &survey{skipped: located(paths...), skippedNames: names, files: map[pathHash]surveyed{}, read: map[string]reading{}}
	done := make(chan struct{})
	go func() { // a network share that hangs must not keep the node from stopping
		defer close(done)
		// A folder within another is read after that, so that its files count as its own.
		outerFirst := func(a, b string) int { return cmp.Compare(followed(a), followed(b)) }
		for _, folder := range slices.SortedFunc(slices.Values(chosen.Folders), outerFirst) {
			v.add(ctx, folder, visit)
		}
		v.settle(ctx, visit)
		if link := v.linkOutwards(); link != "" {
			v.lacks("%s is only a link to %s: add the folder that has its contents, or leave the link out",
				link, targetOf(link))
		}
	}()
	select {
	case <-done:
		return v, context.Cause(ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (v *survey) lacks(format string, args ...any) {
	if flaw := fmt.Sprintf(format, args...); len(v.flaws) <= maxFlaws && !slices.Contains(v.flaws, flaw) {
		v.flaws = append(v.flaws, flaw)
	}
}

// flaw says what the backup lacks, or is empty.
func (v *survey) flaw() string {
	if len(v.flaws) > maxFlaws {
		return strings.Join(v.flaws[:maxFlaws], "; ") + "; and more"
	}
	return strings.Join(v.flaws, "; ")
}

// add follows a folder that is a link, of which restic would store only the link.
func (v *survey) add(ctx context.Context, folder string, visit visitor) {
	real, err := filepath.EvalSymlinks(folder)
	switch {
	case err != nil:
		v.lacks("the folder %s is not there", folder)
	case slices.Contains(v.folders, real):
	case isWithin(real, v.skipped):
		v.lacks("the folder %s is in one that is left out", folder)
	case !v.walk(ctx, real, nil, visit).hasFiles:
		v.lacks("the folder %s has no files that can be backed up", folder)
	default:
		v.folders = append(v.folders, real)
	}
}

// walk reads a folder, and returns the place of its files. It is given that of the folder above, or nil for a chosen one.
func (v *survey) walk(ctx context.Context, folder string, in *place, visit visitor) *place {
	if isDisk := isMounted(folder); isDisk || in == nil {
		in = &place{path: folder, isDisk: isDisk, above: in, mark: diskIDOf(ctx, folder, isDisk)}
		v.places = append(v.places, in)
	}
	if isCache(folder) {
		v.caches = append(v.caches, folder)
		return in
	}
	v.readFolder(ctx, folder, in, visit, false)
	return in
}

// readFolder also reads the folders below. With isAgain, it leaves out those that have been read before.
func (v *survey) readFolder(ctx context.Context, folder string, in *place, visit visitor, isAgain bool) {
	modified := modifiedOf(folder)
	if time.Since(modified).Abs() < dateStep { // so that any later change gives it another date
		time.Sleep(dateStep)
	}
	entries, err := os.ReadDir(folder)
	v.noteUnread(folder, err)
	isSteady := true
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if ctx.Err() != nil || isWithin(path, v.skipped) || v.skippedNames.fit(entry.Name()) {
			continue
		}
		switch info, err := entry.Info(); {
		case err != nil:
			v.noteUnread(path, err)
			isSteady = isSteady && !errors.Is(err, fs.ErrNotExist)
		case info.IsDir() && (isRepository(path) || entry.Name() == workFolder):
			v.skipped = append(v.skipped, path)
		case info.IsDir():
			if _, isKnown := v.read[path]; !isAgain || !isKnown && !slices.Contains(v.caches, path) {
				v.walk(ctx, path, in, visit)
			}
		case info.Mode().IsRegular() || info.Mode().Type() == fs.ModeSymlink:
			like := v.addFile(path, info, in)
			if visit != nil && !visit(path, like) {
				isSteady = false
			}
		}
	}
	v.read[folder] = reading{modified, isSteady, in}
}

func (v *survey) addFile(path string, info fs.FileInfo, in *place) likeness {
	like := likenessOf(info)
	v.files[hashOf(inside(path))] = surveyed{like, in}
	in.mark.see(Witness{path, info.Size(), like.modified})
	for p := in; p != nil && info.Mode().IsRegular(); p = p.above {
		p.hasFiles = true
	}
	return like
}

func likenessOf(info fs.FileInfo) likeness {
	if !info.Mode().IsRegular() {
		return likeness{0, info.ModTime().UnixNano()} // as restic lists a link
	}
	return likeness{info.Size(), info.ModTime().UnixNano()}
}

// settle reads folders again until none has changed since it was read. A file can go from a folder that has yet to be
// read to one that has been, so only then has the survey seen all that was on the disk at one moment.
func (v *survey) settle(ctx context.Context, visit visitor) {
	defer clear(v.read)
	for round := 0; ctx.Err() == nil; round++ {
		var changed []string
		for folder, was := range v.read {
			if !was.isSteady || !modifiedOf(folder).Equal(was.modified) {
				changed = append(changed, folder)
			}
		}
		if len(changed) == 0 {
			return
		}
		if round == maxRereadings {
			v.restless = slices.Min(changed)
			return
		}
		for _, folder := range changed {
			v.readFolder(ctx, folder, v.read[folder].in, visit, true)
		}
	}
}

// modifiedOf is zero for what is not there.
func modifiedOf(path string) time.Time {
	info, err := os.Lstat(path)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

func birthOf(path string) int64 {
	dates, err := times.Lstat(path)
	if err != nil || !dates.HasBirthTime() {
		return 0
	}
	return dates.BirthTime().UnixNano()
}

func isMounted(folder string) bool {
	return isMountRoot(folder) || !safefile.SameDisk(folder, filepath.Dir(folder))
}

func (v *survey) noteUnread(path string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		v.lacks("%s cannot be read%s", path, accessAdvice(err, path, reads))
	}
}

// has reports whether a place of another survey is still there, is not empty, and has not been swapped.
func (v *survey) has(p *place) bool {
	return slices.ContainsFunc(v.places, func(now *place) bool {
		return now.path == p.path && now.hasFiles && (now.isDisk || !p.isDisk) && p.mark.fits(p.path, now.mark, v)
	})
}

// missDisks notes each of the disks of earlier backups that is unplugged. All that is left of it is an empty folder,
// which looks like any other. It returns the disks for the next backup to look for.
func (v *survey) missDisks(earlier []string) (disks []string) {
	for _, disk := range earlier {
		if isWithin(disk, v.skipped) {
			continue
		}
		disks = append(disks, disk)
		isOnIt := func(folder string) bool { return isWithin(folder, []string{disk}) }
		holdsChosen := slices.ContainsFunc(v.folders, isOnIt)
		// A mount that is bound to a disk stays when that goes, and is then empty.
		isEmpty := !holdsChosen && slices.ContainsFunc(v.places, func(p *place) bool { return p.path == disk && !p.hasFiles })
		if isEmpty || (isWithin(disk, v.folders) || holdsChosen) && !isMounted(disk) {
			v.lacks("the disk at %s is not there: plug it in, leave it out, or add its folder again to do without", disk)
		}
	}
	for _, folder := range v.folders {
		for !isMounted(folder) && folder != filepath.Dir(folder) {
			folder = filepath.Dir(folder)
		}
		if folder != "/" { // which cannot be unplugged, as a drive of Windows can
			disks = append(disks, folder)
		}
	}
	for _, p := range v.places {
		below := strings.TrimPrefix(p.path, nearest(p.path, v.folders))
		// Programs mount and unmount hidden folders as they please.
		if p.isDisk && p.hasFiles && !slices.ContainsFunc(strings.Split(below, string(filepath.Separator)), isDotted) {
			disks = append(disks, p.path)
		}
	}
	slices.Sort(disks)
	return slices.Compact(disks)
}

// compare notes what a backup lacks of the survey. The one excuse for a file is that it was deleted meanwhile. That is
// not so if the file is still there, under any name, or if its whole folder or disk has gone.
//
// A file that was both moved and changed can look just like one that was deleted and one that was made. If that may
// have happened, compare returns the survey for a further pass, which stores the file under its new name. After the
// last pass it gives each such file to catch instead, as soon as it sees it.
func (v *survey) compare(
	ctx context.Context, chosen Settings, stored map[pathHash]likeness, catch func(path string) error,
) (next *survey, _ error) {
	missed, displaced := map[likeness]bool{}, map[likeness]bool{}
	lacking, reached := map[string]bool{}, map[string]bool{} // by the paths of places
	for hash, file := range v.files {
		tally := reached
		if like, isStored := stored[hash]; !isStored {
			missed[file.likeness] = true
			tally = lacking
		} else if like != file.likeness {
			displaced[file.likeness] = true
		}
		for p := file.in; p != nil; p = p.above {
			tally[p.path] = true
		}
	}
	mayLackAny := len(missed) > 0 || v.restless != ""
	if !mayLackAny && len(displaced) == 0 {
		return nil, nil
	}
	var (
		passedOver  string
		hasSuspects bool
		uncaught    error
	)
	now, err := surveyOf(ctx, chosen, func(path string, like likeness) bool {
		hash := hashOf(inside(path))
		storedLike, isStored := stored[hash]
		switch {
		case isStored && (like == storedLike || like == v.files[hash].likeness):
		case missed[like] && catch == nil:
			passedOver = cmp.Or(passedOver, path)
		case (mayLackAny || displaced[like]) && catch == nil:
			hasSuspects = true
		case mayLackAny || displaced[like]:
			err := catch(path)
			if errors.Is(err, fs.ErrNotExist) {
				return false
			}
			if err != nil && uncaught == nil {
				uncaught = fmt.Errorf("%s has changed meanwhile, and could not be set aside: %w", path, err)
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, p := range v.places {
		if p.hasFiles && lacking[p.path] && (!reached[p.path] || !now.has(p)) {
			v.lacks("%s went away before it was stored", p.path)
		}
	}
	if passedOver != "" {
		v.lacks("it lacks %s, which may have been moved or unplugged meanwhile", passedOver)
	}
	if uncaught != nil {
		v.lacks("%v", uncaught)
	}
	if catch != nil && now.restless != "" {
		v.lacks("files never stop coming and going in %s, so one may have been missed: leave that out", now.restless)
	}
	if len(v.flaws) == 0 && mayLackAny { // what cannot be read now may hold the missing files
		v.flaws = now.flaws
	}
	if len(v.flaws) > 0 || !hasSuspects && now.restless == "" {
		return nil, nil
	}
	return now, nil
}
