package files

// A key may hold any bytes, and an archive must unpack whole on Windows, macOS and Linux. So each name keeps the rules of
// all three. What breaks one is percent-encoded or shortened, and a name that any of them would take for another's gets
// a number.

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

const (
	// maxNameBytes is the limit of Linux. It holds for a name whose accents macOS has split off, too.
	maxNameBytes = 255
	// Windows' Explorer unpacks no path of over 259 UTF-16 units. maxPathUnits leaves some for the folder that it is
	// unpacked into, and maxFolderUnits for the names in a folder.
	maxPathUnits, maxFolderUnits = 200, 160
	// A folder has at least leastUnits for its name. One that would not lies in deepFolder.
	leastUnits = 24
	deepFolder = "(deep folders)/"
	// maxExtension is the longest ending that a shortened name keeps, in bytes.
	maxExtension = 12
)

var (
	// Windows takes these for devices, whatever their ending.
	deviceName = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)
	// Windows gives a long name a second one of this form, which may be that of another file.
	shortName = regexp.MustCompile(`^[^.]{1,6}~[0-9]{1,6}(\.[^.]{0,3})?$`)
)

// names gives each file and folder of an archive a path of its own.
type names struct {
	folders map[string]string // by their keys
	numbers map[string]int    // the last that was tried for each path, by its likeness
}

func newNames() names { return names{folders: map[string]string{"": ""}, numbers: map[string]int{}} }

func (n names) ofFolder(key string) string {
	if name, named := n.folders[key]; named {
		return name
	}
	above, last := path.Split(strings.TrimSuffix(key, "/"))
	parent := n.ofFolder(above)
	if units(parent)+leastUnits > maxFolderUnits {
		top, _, _ := strings.Cut(key, "/")
		parent = n.ofFolder(top + "/" + deepFolder)
	}
	most := maxFolderUnits
	if parent == "" {
		most /= 2 // so that deepFolder has room
	}
	n.folders[key] = n.take(parent, portable(last), most) + "/"
	return n.folders[key]
}

func (n names) ofFile(key string) string {
	folder, last := path.Split(key)
	return n.take(n.ofFolder(folder), portable(last), maxPathUnits)
}

// take returns a free path of at most so many units.
func (n names) take(folder, name string, most int) string {
	room := most - units(folder)
	wanted := folder + fitted(name, "", room)
	free, first := wanted, likeness(wanted)
	for n.numbers[likeness(free)] > 0 {
		n.numbers[first]++
		free = folder + fitted(name, fmt.Sprintf(" (%d)", n.numbers[first]), room)
	}
	n.numbers[likeness(free)] = 1
	return free
}

// fitted puts a number before a name's extension, and shortens what comes before that if need be.
func fitted(name, number string, room int) string {
	extension := path.Ext(name)
	if len(extension) > maxExtension || extension == name {
		extension = ""
	}
	stem, ending := []rune(strings.TrimSuffix(name, extension)), number+extension
	fits := func(name string) bool {
		return units(name) <= room && max(len(name), len(norm.NFD.String(name))) <= maxNameBytes
	}
	if whole := string(stem) + ending; fits(whole) {
		return whole
	}
	stem = stem[:min(len(stem), room)]
	for len(stem) > 0 && !fits(string(stem)+"…"+ending) {
		stem = stem[:len(stem)-1]
	}
	return string(stem) + "…" + ending
}

func units(text string) int { return len(utf16.Encode([]rune(text))) }

// likeness is the same for two paths that some disk takes for one: by case, by how accents are stored, or because it
// ignores invisible characters.
func likeness(name string) string {
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToUpper(r)
	}, norm.NFD.String(name))
	return norm.NFD.String(cases.Fold().String(visible))
}

// portable spells one part of a key so that every system can store it, and so that it stays inside its folder.
func portable(name string) string {
	if name == "" {
		return "%2F"
	}
	isDevice, isShort := deviceName.MatchString(name), shortName.MatchString(name)
	end := len(strings.TrimRight(name, ". ")) // Windows drops these, and ".." is the folder above
	var spelt strings.Builder
	for at := 0; at < len(name); {
		r, size := utf8.DecodeRuneInString(name[at:])
		isBroken := r == utf8.RuneError && size == 1
		isForbidden := r < ' ' || strings.ContainsRune(`<>:"\|?*`, r)
		if isBroken || isForbidden || at >= end || isDevice && at == 0 || isShort && r == '~' {
			fmt.Fprintf(&spelt, "%%%02X", name[at])
		} else {
			spelt.WriteRune(r)
		}
		at += size
	}
	return spelt.String()
}
