package node

import (
	"runtime"
	"testing"
)

func TestTheMemoryLimitStaysAboveWhatIsInUse(t *testing.T) {
	runtime.GC()
	if limit := memoryLimit(); limit != memoryBudget {
		t.Errorf("an idle process is limited to %d bytes", limit)
	}
	held := make([]byte, 2*memoryBudget)
	runtime.GC()
	if limit, used := memoryLimit(), int64(len(held)); limit < used+used/garbageShare || limit > 2*used {
		t.Errorf("a process that uses %d bytes is limited to %d", used, limit)
	}
	runtime.KeepAlive(held)
}
