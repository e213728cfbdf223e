package retries

import (
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// programsKept is more programs than use one gateway at a time.
const programsKept = 32

// features is the part of an SDK's User-Agent that differs between its requests.
var features = regexp.MustCompile(` m/\S*`)

// Programs has a Gate for each program, so that one which keeps adding requests does not cost another its retries.
type Programs struct {
	mu    sync.Mutex
	gates *simplelru.LRU[program, *Gate]
}

type program struct {
	key, agent, machine string
	rationed            bool
}

// NewPrograms makes an empty set.
func NewPrograms() *Programs {
	gates, _ := simplelru.NewLRU[program, *Gate](programsKept, nil) // fails only for a size below one
	return &Programs{gates: gates}
}

// Of returns the Gate of the program that sent a request. Programs are told apart by access key, User-Agent and address.
func (p *Programs) Of(key string, r *http.Request) *Gate {
	sdk := r.Header.Get("Amz-Sdk-Request")
	machine, _, _ := net.SplitHostPort(r.RemoteAddr) // all that have none are one
	name := program{key, features.ReplaceAllString(r.UserAgent(), ""), machine, sdk != ""}
	p.mu.Lock()
	defer p.mu.Unlock()
	g, ok := p.gates.Get(name)
	if !ok {
		g = New()
		g.allowance.rationed = name.rationed
		p.gates.Add(name, g)
	}
	if strings.Contains(sdk, "attempt=2") {
		g.allowance.sawRetry()
	}
	return g
}
