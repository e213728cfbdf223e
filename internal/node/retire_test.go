package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestARetirementThatNeedsLongerSaysSoPlainly(t *testing.T) {
	if why := whySeatsStay(fmt.Errorf("partition 3: %w", context.DeadlineExceeded)); strings.Contains(why, "deadline") {
		t.Error(why)
	}
	if why := whySeatsStay(errors.New("it is parked")); why != "it is parked" {
		t.Error(why)
	}
}
