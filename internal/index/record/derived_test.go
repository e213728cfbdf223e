package record

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestAmendmentsRiseWithTheirReservationsAndStayBelowTheNextWrite(t *testing.T) {
	for _, counter := range []uint64{3, 7*epochUnit + 1, 7*epochUnit + 1<<writeBits + 1<<(writeBits-1) + 5} {
		for _, tie := range []uint64{0, rand.Uint64(), math.MaxUint64} {
			origin := Stamp{Counter: counter, Tie: tie}
			last := origin.Beside()
			if last.Compare(origin) <= 0 {
				t.Fatalf("%v is beside %v", last, origin)
			}
			for _, later := range []uint64{0, 1, 2, 1000} {
				reserved, next := origin, Stamp{Counter: counter + 1, Tie: 1 << 60} // promises end with their epoch
				for range 100 {
					reserved.Counter, _ = NextCounter(reserved.Counter, origin.Epoch()+later, 0)
					amended, ok := origin.Amended(reserved)
					if !ok || amended.Compare(last) <= 0 || amended.Compare(next) >= 0 {
						t.Fatalf("%v, reserved again as %v, gives %v, %v after %v", origin, reserved, amended, ok, last)
					}
					last = amended
				}
			}
			if amended, ok := origin.Amended(Stamp{Counter: counter + 1<<turnBits}); ok {
				t.Fatalf("%v has more turns than fit: %v", origin, amended)
			}
		}
	}
}

func TestALiftedVersionLiesBetweenTwoEpochs(t *testing.T) {
	for _, counter := range []uint64{3, 7*epochUnit + 1, 7*epochUnit + 1<<writeBits + 1<<(writeBits-1) + 5} {
		for _, epoch := range []uint64{8, 9, 1 << 20} {
			lifted := Stamp{Counter: counter, Tie: rand.Uint64()}.Lifted(epoch)
			earlier, _ := NextCounter(counter+MaxJump, epoch-1, 0)
			first, _ := NextCounter(0, epoch, 0)
			due, _ := NextCounter(counter, epoch, 0)
			amended, ok := lifted.Amended(Stamp{Counter: due})
			if !ok || lifted.Counter <= earlier || amended.Counter >= first || amended.Lifted(epoch) != amended {
				t.Fatalf("%d, lifted in epoch %d, is %v, and then amended %v, %v", counter, epoch, lifted, amended, ok)
			}
		}
	}
}
