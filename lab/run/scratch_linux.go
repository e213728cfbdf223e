package run

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// scratch is the run's own directory. A janitor in a session of its own
// removes it when a pipe from this process closes, however the process ends.
type scratch struct {
	dir     string
	janitor *exec.Cmd
	pipe    io.Writer
}

// If the lab was killed, its nodes die a moment later, and may write until then.
const janitorScript = `read -r _ || sleep 2; umount -lq "$1"/nodes/* 2>/dev/null; rmdir "$1"/caps/*/ "$(readlink "$1"/caps)" 2>/dev/null; rm -rf -- "$1"`

func newScratch(parent string, keep bool) (*scratch, error) {
	dir, err := os.MkdirTemp(parent, "keyroute-lab-")
	if err != nil {
		return nil, err
	}
	s := &scratch{}
	if s.dir, err = filepath.Abs(dir); err != nil || keep {
		return s, err
	}
	s.janitor = exec.Command("sh", "-c", janitorScript, "janitor", s.dir) //nolint:noctx,gosec // it must outlive any context
	s.janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := s.janitor.StdinPipe()
	if err == nil {
		err = s.janitor.Start()
	}
	if err != nil {
		_ = os.Remove(dir)
		return nil, err
	}
	s.pipe = pipe
	return s, nil
}

func (s *scratch) remove() {
	if s.janitor == nil {
		return
	}
	nodes, _ := filepath.Glob(filepath.Join(s.dir, "nodes", "*"))
	_ = Each(nodes, 16, os.RemoveAll) // only for speed
	_, _ = io.WriteString(s.pipe, "\n")
	_ = s.janitor.Wait()
}
