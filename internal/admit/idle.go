package admit

// IsIdle reports whether no request has a place.
func (q *Queue) IsIdle() bool { return len(q.places) == 0 && len(q.reserve) == 0 }
