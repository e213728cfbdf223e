package node

import (
	"runtime"
	"testing"
)

func TestTheMemoryLimitStaysAboveWhatIsInUse(t *testing.T) {
	runtime.GC()
	if limit := memoryLimit(hostBudget); limit != hostBudget {
		t.Errorf("an idle process is limited to %d bytes", limit)
	}
	held := make([]byte, 2*hostBudget)
	runtime.GC()
	if limit, used := memoryLimit(hostBudget), int64(len(held)); limit < used+used/garbageShare || limit > 2*used {
		t.Errorf("a process that uses %d bytes is limited to %d", used, limit)
	}
	runtime.KeepAlive(held)
}
