package admit

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// programsKept is more programs than use one gateway at a time.
const programsKept = 32

// Program is the sender of a request.
type Program struct {
	Name     string // differs between programs, and not between the requests of one
	Rationed bool   // it is built on an AWS SDK, which allows itself only so many retries
	Retrying bool   // it says that this request is its second attempt
}

// programs has a gate for each program, so that one which keeps adding requests does not cost another its retries.
type programs struct {
	mu    sync.Mutex
	gates *simplelru.LRU[Program, *gate]
}

func newPrograms() *programs {
	gates, _ := simplelru.NewLRU[Program, *gate](programsKept, nil) // fails only for a size below one
	return &programs{gates: gates}
}

func (p *programs) of(program Program) *gate {
	name := Program{Name: program.Name, Rationed: program.Rationed}
	p.mu.Lock()
	defer p.mu.Unlock()
	g, ok := p.gates.Get(name)
	if !ok {
		g = newGate()
		g.allowance.rationed = program.Rationed
		p.gates.Add(name, g)
	}
	if program.Retrying {
		g.allowance.sawRetry()
	}
	return g
}
