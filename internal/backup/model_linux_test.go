package backup

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/safefile/disktest"
)

var seeds = flag.Int("backup-seeds", 4, "how many homes TestACompleteBackupRestoresWhatWasChosen draws")

// usb is a disk that can be plugged in at one folder.
type usb struct {
	l         *laptop
	files, at string
	in        bool
}

func (l *laptop) mount(name string) *usb {
	u := &usb{l: l, files: l.t.TempDir(), at: l.path(name), in: true}
	l.must(os.MkdirAll(u.at, 0o700))
	if err := syscall.Mount(u.files, u.at, "", syscall.MS_BIND, ""); err != nil {
		l.t.Skip("needs to mount a folder: ", err)
	}
	l.t.Cleanup(u.eject)
	return u
}

func (u *usb) plugIn() {
	if !u.in {
		u.l.must(syscall.Mount(u.files, u.at, "", syscall.MS_BIND, ""))
	}
	u.in = true
}

func (u *usb) eject() {
	if u.in {
		u.l.must(syscall.Unmount(u.at, syscall.MNT_DETACH))
	}
	u.in = false
}

func TestABackupThatLacksADiskIsNotComplete(t *testing.T) {
	for name, chosen := range map[string][]string{"chosen": {"papers", "usb"}, "in a chosen folder": {""}} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLaptop(t)
			l.write(contents{"papers/letter": "1", "usb/saved while it was unplugged": "2"})
			disk := l.mount("usb")
			l.write(contents{"usb/photo": "3"})
			l.change(Change{Add: l.paths(chosen...)})
			if flaw := l.backUpBetween(disk.eject, func() {}); !strings.Contains(flaw, disk.at+" went away") {
				t.Errorf("ejected during the backup: %q", flaw)
			}
			l.Service = New(l.Config)
			if flaw := l.backUpNow(); !strings.Contains(flaw, disk.at+" is not there") {
				t.Errorf("still unplugged after a restart: %q", flaw)
			}
			l.change(Change{Add: l.paths("usb")})
			l.backsUpAll()
		})
	}
}

// model is a home, and what its member has chosen. All names are relative to the home.
type model struct {
	folders []string
	files   contents // a link's contents are an arrow and its target
	links   map[string]string
	caches  map[string]bool
	added   map[string]bool
	skipped map[string]bool
}

// wanted has each file that is below a chosen folder with no cache on the way, unless it or a folder above is skipped.
func (m model) wanted() contents {
	roots := map[string]bool{}
	for name := range m.added {
		roots[name] = m.links[name] == ""
	}
	for name := range m.added {
		roots[m.links[name]] = true
	}
	wanted := contents{}
	for name, content := range m.files {
		var chosen, cached, skipped bool
		for above := name; above != "."; above = filepath.Dir(above) {
			cached = cached || m.caches[above]
			chosen = chosen || roots[above] && !cached
			skipped = skipped || m.skipped[above]
		}
		if chosen && !skipped {
			wanted[name] = content
		}
	}
	return wanted
}

func pick(draw *rand.Rand, from []string) string { return from[draw.IntN(len(from))] }

func drawHome(l *laptop, draw *rand.Rand) (model, *usb) {
	m := model{
		folders: []string{"top", "other"}, files: contents{}, links: map[string]string{},
		caches: map[string]bool{}, added: map[string]bool{}, skipped: map[string]bool{},
	}
	names := []string{"a", ".b", "c*", "[d]", "e $HOME ", "!f", "g\xff", `h\`, "i\n"}
	drawName := func(n int) string { return fmt.Sprint(pick(draw, m.folders), "/", pick(draw, names), n) }
	for n := range 9 {
		m.folders = append(m.folders, drawName(n))
	}
	disk := l.mount(pick(draw, m.folders))
	for _, folder := range m.folders {
		m.files[folder+"/"+pick(draw, names)] = folder
		if draw.IntN(6) == 0 {
			m.caches[folder] = true
			l.write(contents{folder + "/" + cacheTag: cacheSignature})
		}
	}
	l.write(m.files)
	targets := slices.Concat(m.folders, slices.Sorted(maps.Keys(m.files)))
	for n := range 3 {
		link, target := drawName(10+n), pick(draw, targets)
		m.links[link] = target
		m.files[link] = "-> " + l.path(target)
		l.must(os.Symlink(l.path(target), l.path(link)))
	}
	return m, disk
}

// drawChange asks for one change. The model follows it unless it is refused.
func (m model) drawChange(l *laptop, draw *rand.Rand) {
	links := slices.Sorted(maps.Keys(m.links))
	listed := slices.Concat(slices.Sorted(maps.Keys(m.added)), slices.Sorted(maps.Keys(m.skipped)))
	agreed := func(c Change) bool {
		_, err := l.Change(l.t.Context(), c)
		l.t.Logf("add %q, skip %q, remove %q: %v", c.Add, c.Skip, c.Remove, err)
		return err == nil
	}
	switch kind := draw.IntN(5); {
	case kind < 2 || len(listed) == 0:
		if name := pick(draw, slices.Concat(m.folders, links)); agreed(Change{Add: l.paths(name)}) {
			m.added[name] = true
			delete(m.skipped, name)
		}
	case kind < 4:
		if name := pick(draw, slices.Concat(m.folders, links, links, listed)); agreed(Change{Skip: l.paths(name)}) {
			m.skipped[name] = true
		}
	default:
		name := pick(draw, listed)
		if agreed(Change{Remove: l.paths(name)}) && !m.skipped[name] {
			delete(m.added, name)
		}
		delete(m.skipped, name)
	}
}

// restored is all that the newest backup brings back, but for the tags of caches.
func (l *laptop) restored() contents {
	into := filepath.Join(l.t.TempDir(), "new")
	l.must(l.restore(Spot{l.snapshots()[0].Ref, "/"}, into))
	got := contents{}
	l.must(filepath.WalkDir(into, func(path string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(path, into+l.home+"/")
		if target, err := os.Readlink(path); err == nil {
			got[name] = "-> " + target
		} else if content, err := os.ReadFile(path); err == nil && entry.Name() != cacheTag {
			got[name] = string(content)
		}
		return err
	}))
	return got
}

func TestACompleteBackupRestoresWhatWasChosen(t *testing.T) {
	compared := make([]int, *seeds)
	t.Cleanup(func() {
		if t.Log("complete backups of each seed, plus one: ", compared); slices.Max(compared) == 1 {
			t.Error("no backup was complete")
		}
	})
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, draw := newQuickLaptop(t), rand.New(rand.NewPCG(uint64(seed), 0))
			m, disk := drawHome(l, draw)
			compared[seed] = 1 // and zero if it is skipped
			nothing := func() {}
			events := []func(){nothing, nothing, disk.eject, disk.plugIn}
			for range 3 {
				for n := 0; n < 5 || len(l.State().Folders) == 0; n++ {
					m.drawChange(l, draw)
				}
				flaw := l.backUpBetween(events[draw.IntN(len(events))], events[draw.IntN(len(events))])
				disk.plugIn()
				if t.Log("the flaw: ", flaw); flaw != "" {
					continue
				}
				compared[seed]++
				if got, wanted := l.restored(), m.wanted(); !maps.Equal(got, wanted) {
					t.Fatalf("the complete backup has\n%q, want\n%q", got, wanted)
				}
			}
		})
	}
}

func TestAFolderThatIsMadeAgainWithoutItsDiskIsNotComplete(t *testing.T) {
	l := newQuickLaptop(t)
	disk := l.mount("usb")
	l.write(contents{"usb/photos/1.jpg": "1"})
	l.change(Change{Add: l.paths("usb/photos")})
	l.backsUpAll()
	disk.eject()
	l.write(contents{"usb/photos/.library": "2"})
	if flaw := l.backUpNow(); !strings.Contains(flaw, disk.at+" is not there") {
		t.Errorf("the flaw is %q", flaw)
	}
	l.change(Change{Add: l.paths("usb/photos")})
	l.backsUpAll()
}

func TestAMountThatHasLostAllItsFilesIsAMissingDisk(t *testing.T) {
	l := newQuickLaptop(t)
	disk := l.mount("Pictures")
	l.write(contents{"letter": "1", "Pictures/photo": "2"})
	l.change(Change{Add: l.paths("")})
	l.backsUpAll()
	disk.eject()
	l.mount("Pictures") // as a bind mount shows the empty folder where its disk should be
	if flaw := l.backUpNow(); !strings.Contains(flaw, disk.at+" is not there") {
		t.Errorf("the flaw is %q", flaw)
	}
}

func TestAFurtherPassLosesNothingThatAnEarlierOneStored(t *testing.T) {
	for name, isDisk := range map[string]bool{"a hidden disk": true, "a folder": false} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLaptop(t)
			goes := func() { l.must(os.Rename(l.path("papers/.vault"), l.path("away"))) }
			if isDisk {
				goes = l.mount("papers/.vault").eject
			}
			l.write(contents{"papers/.vault/will": "1", "papers/letter": "2", "papers/goes": "333"})
			l.change(Change{Add: l.paths("papers")})
			flaw := l.backUpBetween(func() { l.must(os.Remove(l.path("papers/goes"))) }, func() {
				l.write(contents{"papers/comes": "4444"})
				goes()
			})
			all := l.snapshots()
			if (flaw != "") != isDisk || isDisk && len(all) > 1 {
				t.Errorf("the flaw is %q, and the backups are %+v", flaw, all)
			}
			l.restores(all[len(all)-1], "", contents{"papers/.vault/will": "1", "papers/letter": "2"})
		})
	}
}

func TestADiskThatHasTakenAnothersPlaceIsNoticed(t *testing.T) {
	for name, chosen := range map[string]string{"chosen": "usb", "in a chosen folder": "", "above one": "usb/DCIM"} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLaptop(t)
			first := l.mount("usb")
			l.write(contents{"letter": "1", "usb/DCIM/.index": "2", "usb/DCIM/1.jpg": "3", "usb/DCIM/2.jpg": "4"})
			l.change(Change{Add: l.paths(chosen)})
			l.backsUpAll()
			first.eject()
			l.mount("usb")
			l.write(contents{"usb/DCIM/.index": "5", "usb/DCIM/3.jpg": "6"})
			for range 2 {
				l.Service = New(l.Config)
				if flaw := l.backUpNow(); !strings.Contains(flaw, first.at+" is not the one") {
					t.Errorf("the flaw is %q", flaw)
				}
			}
			l.change(Change{Add: l.paths(cmp.Or(chosen, "usb"))})
			l.backsUpAll()
		})
	}
}

func TestADiskThatIsSwappedDuringABackupIsNoticed(t *testing.T) {
	l := newQuickLaptop(t)
	first := l.mount("usb")
	l.write(contents{"usb/.index": "1", "usb/1.jpg": "22", "usb/2.jpg": "333"})
	l.change(Change{Add: l.paths("usb")})
	flaw := l.backUpBetween(func() {
		first.eject()
		l.mount("usb")
		l.write(contents{"usb/.index": "4444"})
	}, func() {})
	if !strings.Contains(flaw, first.at+" went away") {
		t.Errorf("the flaw is %q", flaw)
	}
}

func TestADiskWhoseFilesAreAllReplacedIsStillTheSame(t *testing.T) {
	l := newQuickLaptop(t)
	if birthOf(l.mount("usb").at) == 0 {
		t.Skip("needs a disk that has dates of birth")
	}
	l.write(contents{"usb/1.jpg": "1"})
	l.change(Change{Add: l.paths("usb")})
	l.backsUpAll()
	l.must(os.Rename(l.path("usb/1.jpg"), l.path("usb/2.jpg")))
	l.backsUpAll()
}

// mountFAT mounts a disk that has no dates of birth.
func (l *laptop) mountFAT(name string) *usb {
	u := &usb{l: l, at: l.path(name), in: true}
	l.must(os.MkdirAll(u.at, 0o700))
	if err := syscall.Mount("none", u.at, "ramfs", 0, ""); err != nil {
		l.t.Skip("needs to mount a disk: ", err)
	}
	l.t.Cleanup(u.eject)
	return u
}

func TestACardIsKnownByItsFilesAndNotByTheirNames(t *testing.T) {
	l := newQuickLaptop(t)
	shoot := func(photo string) {
		for _, name := range strings.Split("abcdefgh", "") {
			l.write(contents{"card/DCIM/" + name: photo})
		}
	}
	first := l.mountFAT("card")
	shoot("wedding")
	l.change(Change{Add: l.paths("card")})
	l.backsUpAll()
	for _, names := range [][2]string{{"card/DCIM", "card/2026"}, {"card/2026", "card/DCIM"}} {
		l.must(os.Rename(l.path(names[0]), l.path(names[1])))
		l.backsUpAll()
	}
	first.eject()
	l.mountFAT("card")
	shoot("holiday")
	if flaw := l.backUpNow(); !strings.Contains(flaw, first.at+" is not the one") {
		t.Errorf("the flaw is %q", flaw)
	}
}

func TestAStickWhoseFilesAreAllEditedIsStillTheSame(t *testing.T) {
	l := newQuickLaptop(t)
	l.mountFAT("stick")
	save := func(content string) {
		for _, name := range strings.Split("abcdefgh", "") {
			l.write(contents{"stick/" + name: content})
		}
	}
	save("draft")
	l.change(Change{Add: l.paths("stick")})
	l.backsUpAll()
	save("the final text")
	l.backsUpAll()
}

func TestAStickIsKnownByItsSerialNumber(t *testing.T) {
	l := newQuickLaptop(t)
	need.Programs(t, "findmnt")
	first, second := disktest.ExFAT(t, 16), disktest.ExFAT(t, 16)
	save := func(stick disktest.Image, content string) (flaw string) {
		defer stick.Mount(l.path("stick"))()
		for _, name := range strings.Split("abcdefgh", "") {
			l.write(contents{"stick/" + name: content})
		}
		if len(l.State().Folders) == 0 {
			l.change(Change{Add: l.paths("stick")})
		}
		l.Service = New(l.Config)
		return l.backUpNow()
	}
	for _, content := range []string{"draft", "the final text"} {
		if flaw := save(first, content); flaw != "" {
			t.Fatal(flaw)
		}
	}
	if flaw := save(second, "another's"); !strings.Contains(flaw, "is not the one") {
		t.Errorf("another stick with the same names gives %q", flaw)
	}
}

func TestAnEditThatKeepsAFilesDateIsBackedUp(t *testing.T) {
	l := newQuickLaptop(t)
	disktest.ExFAT(t, 16).Mount(l.path("stick"))
	for _, content := range []string{"old", "new"} {
		l.write(contents{"stick/container": content})
		l.must(os.Chtimes(l.path("stick/container"), time.Unix(1.7e9, 0), time.Unix(1.7e9, 0)))
		l.change(Change{Add: l.paths("stick")})
		l.backsUpAll()
	}
	l.restores(l.snapshots()[0], "", contents{"stick/container": "new"})
}
