package lid

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"
)

func onMains(ctx context.Context) bool {
	out, _ := exec.CommandContext(ctx, "/usr/bin/pmset", "-g", "ps").Output() // with no answer, it stays awake
	return !bytes.Contains(out, []byte("'Battery Power'"))
}

// take runs caffeinate, which ends with this process.
func take(_ context.Context, wanted Hold) (got Hold, release func(), err error) {
	command := exec.Command("/usr/bin/caffeinate", "-i", "-w", strconv.Itoa(os.Getpid()))
	if err := command.Start(); err != nil {
		return None, func() {}, err
	}
	if wanted == Always {
		err = errors.New("macOS lets no program override the lid: leave it open, or run `sudo pmset -a disablesleep 1`")
	}
	return Idle, func() { _, _ = command.Process.Kill(), command.Wait() }, err
}
