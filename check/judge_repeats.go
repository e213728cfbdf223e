//go:build linux

package main

// All attempts at one write are one request, whose answers must agree with each other and with its effect.

import "strings"

// saysNoEffect says whether an answer tells the client that its write has had no effect, and never will.
// A 409 and a SlowDown say that only of a first attempt.
func saysNoEffect(o *Op) bool {
	return o.Status/100 == 4 && o.Status != 409 || o.Status == 501 || o.Status == 507
}

// judgeRepeats compares the answers to the attempts at each write. It returns the record with those attempts joined
// into the steps that an order must explain.
func judgeRepeats(v *Verdict, ops []*Op) (steps []*Op) {
	series := map[int64][]*Op{}
	for _, o := range ops {
		if o.Invocation == 0 {
			steps = append(steps, o)
		} else {
			series[o.Invocation] = append(series[o.Invocation], o)
		}
	}
	for _, attempts := range series {
		steps = append(steps, joinAttempts(v, attempts)...)
	}
	return steps
}

func joinAttempts(v *Verdict, attempts []*Op) (steps []*Op) {
	var open *Op // the attempts so far that may have taken effect, as one
	var made *Op // the first that was acknowledged
	for i, o := range attempts {
		overtaken := i > 0 && o.Attempts < attempts[i-1].Attempts
		if overtaken && saysNoEffect(attempts[i-1]) { // that was the client's last answer, and it stands
			v.count("first attempts that arrived after their repeat was refused", 1)
			if o.ok() {
				v.fail("P67 P82 no attempt at a refused write takes effect later", "", attempts[i-1], o)
			}
			continue
		}
		if overtaken && saysNoEffect(o) { // nobody hears of it
			continue
		}
		if made != nil {
			judgeRepeatOf(v, made, o)
			continue
		}
		whole := joined(open, o)
		open = nil
		switch {
		case o.ok():
			made = o
			steps = append(steps, whole)
		case saysNoEffect(o):
			steps = append(steps, whole)
		default:
			open = whole
		}
	}
	if open != nil {
		steps = append(steps, open)
	}
	return steps
}

// joined gives an attempt the start of the earlier ones, as its answer speaks for them too.
func joined(earlier, o *Op) *Op {
	if earlier == nil {
		return o
	}
	whole := *o
	whole.Start = earlier.Start
	whole.Unsure = o.Unsure || earlier.Unsure
	if o.Code == "SlowDown" || o.Code == "NotRunning" {
		whole.Code = "Broken"
	}
	return &whole
}

// judgeRepeatOf checks the answer to a repeat of an attempt that was acknowledged.
func judgeRepeatOf(v *Verdict, made, repeat *Op) {
	v.count("repeats of acknowledged writes: "+strings.TrimSpace(made.Kind+" "+made.How), 1)
	named := made.Version != "" && repeat.Version != ""
	switch {
	case saysNoEffect(repeat):
		v.fail("P82 a repeat is not refused once its write is made: "+repeat.Code, "", made, repeat)
	case !repeat.ok():
		v.count("repeats of acknowledged writes that could not tell", 1)
	case named && repeat.Version != made.Version || repeat.Content != made.Content:
		v.fail("P82 a repeat gets the answer of the attempt that was made", "", made, repeat)
	}
}
