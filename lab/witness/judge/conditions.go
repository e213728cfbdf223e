package judge

import "keyroute.example/keyroute/lab/witness/record"

// checkConditions must follow all other sightings of the key. A conditional write that was acknowledged or seen must have
// come straight after the version that it names.
func (c *court) checkConditions(r *register) {
	successors := map[*version]*version{}
	for _, v := range r.versions {
		op := v.write
		switch parent := r.versions[op.If]; {
		case op.If == "":
		case v.settled == never:
			c.checkRefusal(r, op)
		case op.Unmet():
			c.find(Unconditional, r.key+" has a version that was refused", op, v.first)
		case op.If == record.NoObject:
			found := *op
			found.End = v.settled
			r.absences = append(r.absences, &found)
			c.checkCreation(r, v)
		case parent == nil:
			c.find(Unconditional, r.key+" never had the version that a write replaced", op)
		case successors[parent] != nil:
			c.find(Unconditional, r.key+": two writes replaced the same version", op, successors[parent].write)
		default:
			successors[parent] = v
		}
	}
	for parent, v := range successors {
		parent.seenBy(v.write, v.settled)
	}
	for _, v := range r.versions {
		if v.write.Conflicted() && v.current > v.write.End {
			c.find(Unconditional, r.key+": a write was current after its 409", v.write, v.last)
		}
	}
	for parent, v := range successors {
		for _, other := range r.versions {
			// The other follows the parent, and precedes the write.
			if other != v && other != parent && parent.settled < other.current && other.settled < v.current {
				c.find(Unconditional, r.key+": a version came between a write and the one that it named", v.write, other.write)
				break
			}
		}
	}
}

// checkCreation counts the writes that had found the key absent by the time that v did. Each but one needs a deletion.
func (c *court) checkCreation(r *register, v *version) {
	absences := 1
	for _, op := range r.deletions {
		if op.Start <= v.settled {
			absences++
		}
	}
	for _, other := range r.versions {
		if other.write.If == record.NoObject && other.settled <= v.settled {
			absences--
		}
	}
	if absences < 0 {
		c.find(Unconditional, r.key+" was created more often than it was absent", v.write)
	}
}

// checkRefusal fails a 412 whose condition held all the while.
func (c *court) checkRefusal(r *register, op *record.Op) {
	if op.Absent() {
		r.absences = append(r.absences, op)
	}
	if op.Status != 412 {
		return
	}
	named := r.versions[op.If]
	if op.If == record.NoObject {
		named = &version{settled: always, current: always}
	}
	if named == nil || named.settled >= op.Start {
		return
	}
	for _, other := range r.versions {
		mayReplace := other != named && !other.write.Unmet() && other.settled >= named.current
		if mayReplace && other.write.Start <= op.End && named.current <= op.End {
			return
		}
	}
	if len(r.copies) == 0 { // one whose reply was lost may have stored anything
		c.find(Unconditional, r.key+": a write was refused though its condition held", op, named.write)
	}
}

// checkRival fails a 409 unless another write of the key overlaps it, or had failed and could still take effect.
func (c *court) checkRival(op *record.Op, all []record.Op) {
	for i := range all {
		other := &all[i]
		if other == op || other.Key != op.Key || !other.Kind.Writes() || other.Unsent || other.Start > op.End {
			continue
		}
		shed := other.Kind == record.Put && other.Code == "SlowDown"
		decided := other.Answered() || other.Conflicted() || other.Denied() || shed
		if other.End >= op.Start || !decided {
			return
		}
	}
	c.find(WrongError, op.Key+": a write got 409 with no rival", op)
}
