package release

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
)

// maxProgram bounds the memory that a program is read into.
const maxProgram = 256 << 20

var programName = regexp.MustCompile(`^keyroute-(v[0-9.]+)-([a-z0-9]+-[a-z0-9]+)$`)

// Bundle is the path of the zip file in which scripts/release puts the programs of all systems. It may also be the
// folder that a browser has unpacked that into.
type Bundle string

// Manifest reads the whole bundle.
func (b Bundle) Manifest() (Manifest, error) {
	return b.read(func([]byte) error { return nil })
}

// read also hands each program to visit.
func (b Bundle) read(visit func(program []byte) error) (Manifest, error) {
	info, err := os.Stat(string(b))
	if err != nil {
		return Manifest{}, err
	}
	files := os.DirFS(string(b))
	if !info.IsDir() {
		archive, err := zip.OpenReader(string(b))
		if err != nil {
			return Manifest{}, b.refusal(err)
		}
		defer archive.Close()
		files = archive
	}
	atTop, _ := fs.Glob(files, "keyroute-*") // the patterns are well formed
	inFolder, _ := fs.Glob(files, "*/keyroute-*")
	m := Manifest{Programs: map[string][]Hash{}}
	for _, name := range slices.Concat(atTop, inFolder) {
		parts := programName.FindStringSubmatch(path.Base(name))
		info, err := fs.Stat(files, name)
		if parts == nil || err == nil && !info.Mode().IsRegular() {
			continue
		}
		if err == nil && info.Size() > maxProgram {
			return m, b.refusal(errors.New("a program in it is over 256 MiB"))
		}
		program, err := fs.ReadFile(files, name)
		if err == nil {
			err = m.add(parts[1], parts[2], program)
		}
		if err != nil {
			return m, b.refusal(err)
		}
		if err := visit(program); err != nil {
			return m, err
		}
	}
	if len(m.Programs) == 0 {
		return m, b.refusal(errors.New("it has no programs"))
	}
	return m, nil
}

func (b Bundle) refusal(cause error) error {
	return fmt.Errorf("%s is not a whole release (%w): give the file whose name ends in -upgrade.zip", b, cause)
}

func (m *Manifest) add(version, system string, program []byte) error {
	if len(m.Programs) > 0 && version != m.Version.String() || m.Programs[system] != nil {
		return errors.New("it has several releases")
	}
	if len(program) == 0 {
		return errors.New("its program for " + system + " is empty")
	}
	m.Programs[system], _ = hashPieces(bytes.NewReader(program)) // which never fails
	if len(m.Pieces()) > maxPieces {
		return errors.New("it is over 2 GiB")
	}
	return m.Version.UnmarshalText([]byte(version))
}
