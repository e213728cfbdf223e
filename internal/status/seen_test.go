package status

import (
	"testing"
	"time"
)

func TestALaptopThatFellSilentDuringAReportWasNotSeenInTheFuture(t *testing.T) {
	began := time.Now()
	if got := (Laptop{Name: "attic", LastSeen: began.Add(3 * time.Second)}).seen(began); got != "attic (last seen 1 second ago)" {
		t.Error(got)
	}
}
