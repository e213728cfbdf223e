package habit

import "testing"

func TestOnlyASleepAgainstAPromiseIsHeldAgainstALaptop(t *testing.T) {
	var d Diary
	broken := func(want bool, when string) {
		if d.Broken > 0 != want {
			t.Errorf("%s: %+v", when, d)
		}
	}
	d.Absent(8 * hour)
	d.Promised = true
	d.Absent(hour / 2)
	broken(false, "after an earlier night and a restart")
	d.Absent(8 * hour)
	d.Awake(1)
	broken(true, "a day after a night's sleep")
	d.Awake(2)
	broken(false, "after three good nights")
}
