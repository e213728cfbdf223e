package ranking

import (
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/roster"
)

const (
	// A view stays recent for recentFor after it was replaced, which outlasts an ordinary change of seats.
	recentFor = 5 * time.Second
	mostViews = 8
)

// Recent remembers the views of the roster by which a change that is under way may have been planned.
// It is safe for concurrent use.
type Recent struct {
	mu      sync.Mutex
	current roster.View
	former  []former // the latest first
}

type former struct {
	view  roster.View
	until time.Time
}

// NewRecent starts to follow the roster.
func NewRecent(source roster.Source) *Recent {
	r := &Recent{current: source.Current()}
	source.Watch(func(view roster.View) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if view.Placement() != r.current.Placement() {
			r.former = slices.Insert(r.former[:min(len(r.former), mostViews-1)], 0, former{r.current, time.Now().Add(recentFor)})
			time.AfterFunc(recentFor, func() { r.Former() }) // views are large
		}
		r.current = view
	})
	return r
}

// Former lists the recent views that had other hosts than the current one.
func (r *Recent) Former() (views []roster.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.former = slices.DeleteFunc(r.former, func(f former) bool { return !time.Now().Before(f.until) })
	for _, f := range r.former {
		views = append(views, f.view)
	}
	return views
}
