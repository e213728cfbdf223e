package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (o *office) retiring(laptop string) bool {
	d, _ := o.desk().state.Enrolled(rostertest.Key(laptop))
	return d.Retiring
}

func TestNoCommandRetiresTheLastLaptopOfAThirdHome(t *testing.T) {
	o, retire := newOffice(t, 3, 3, "m0-host"), api.HostChange{Retiring: new(true)}
	if wantError(t, o.desk().Host(t.Context(), retire), "three homes"); o.retiring("m0-host") {
		t.Fatal("it retires")
	}
	o.hear(o.Claim("m0", "second", "m0"))
	must(t, o.desk().Host(t.Context(), retire))
}

// Of four homes, another's laptop has retired at the same moment. Its news arrives after this one's has left.
func TestARetirementThatCannotEndIsCalledOff(t *testing.T) {
	o := newOffice(t, 4, 4, "m0-host")
	var other sync.Once
	node := http.NewServeMux()
	node.HandleFunc("POST /v1/roster/add", func(_ http.ResponseWriter, r *http.Request) {
		var (
			body       []byte
			statements []statement.Statement
		)
		json.NewDecoder(r.Body).Decode(&body)
		codec.Unmarshal(body, &statements)
		other.Do(func() {
			statements = append(statements, statement.NewTerms(o.Cooperative, rostertest.Secret("m1-host"), 1, 1e9, true))
		})
		o.hear(statements...)
	})
	polls := 0
	node.HandleFunc("GET /v1/retirement", func(w http.ResponseWriter, _ *http.Request) {
		if polls++; polls > 3 {
			http.Error(w, "the command would wait for ever", http.StatusGone)
			return
		}
		json.NewEncoder(w).Encode(control.Retirement{Retiring: o.retiring("m0-host"), TooFewHomes: o.retiring("m1-host"), Blocks: 1})
	})
	server := httptest.NewServer(node)
	defer server.Close()
	address, _ := json.Marshal(control.Address{URL: server.URL})
	must(t, os.WriteFile(filepath.Join(o.dir, control.AddressFile), address, 0o600))
	if wantError(t, o.desk().Retire(t.Context()), "three homes"); o.retiring("m0-host") {
		t.Error("only two homes take blocks")
	}
}
