package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"keyroute.example/keyroute/internal/knownbug"
	levels "keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// relayed signs a request now. It is to come through a proxy, from the given address, or through a tunnel if that is empty.
func relayed(t *testing.T, from, method, target, body string, headers ...string) *http.Request {
	r := httptest.NewRequest(method, "http://localhost"+target, strings.NewReader(body))
	r.Header.Set("Content-Length", fmt.Sprint(len(body)))
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	region := Region
	if from == "" {
		region = tunnelRegion
	}
	key := aws.Credentials{AccessKeyID: fullKey.ID, SecretAccessKey: fullKey.Secret}
	must(t, v4.NewSigner().SignHTTP(t.Context(), key, r, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	if from != "" {
		r.Header.Set("X-Forwarded-For", from)
	}
	return r
}

func TestARelayedWriteThatArrivesLateReplacesNoLaterOne(t *testing.T) {
	for _, from := range []string{"192.0.2.1", ""} {
		for _, sameGateway := range []bool{false, true} {
			for kind, c := range map[string]call{
				"put":          {"PUT", "/box/k", "stale", nil},
				"copy":         {"PUT", "/box/k", "", []string{"X-Amz-Copy-Source", "box/source"}},
				"delete":       {"DELETE", "/box/k", "", nil},
				"delete by id": {"DELETE", "/box/k?versionId=null", "", nil},
				"tags":         {"PUT", "/box/k?tagging", tagging("stale"), nil},
			} {
				t.Run(fmt.Sprint(kind, " ", from, " ", sameGateway), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						defer time.Sleep(time.Hour) // for the gateway's tidying
						behind, other := twoDesks(t)
						other.expect(200, "PUT", "/box/source", "stale")
						late := relayed(t, from, c.method, c.target, c.body, c.headers...)
						if sameGateway {
							time.Sleep(time.Second)
							equal(t, "the later write", record(behind.handler, relayed(t, from, "PUT", "/box/k", "later")).Code, 200)
						} else {
							other.expect(200, "PUT", "/box/k", "later")
						}
						equal(t, "the late request", field(record(behind.handler, late), "Code"), "RequestTimeout")
						other.holds("/box/k", "later")
						again := record(behind.handler, relayed(t, from, c.method, c.target, c.body, c.headers...))
						equal(t, "a retry succeeds", again.Code < 300, true)
					})
				})
			}
		}
	}
}

func TestRelayedWritesThatRaceAtOneGatewayAllSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		var racing sync.WaitGroup
		for i := range 16 {
			r := relayed(t, fmt.Sprint("192.0.2.", i%2), "PUT", "/box/k", fmt.Sprint(i))
			racing.Go(func() {
				if w := record(d.handler, r); w.Code != 200 {
					t.Errorf("write %d got %s", i, w.Body)
				}
			})
		}
		racing.Wait()
	})
}

func TestARelayedClientWithASlowClockReplacesWhatAnotherHasWrittenThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		slow := relayed(t, "192.0.2.1", "PUT", "/box/k", "new")
		time.Sleep(10 * time.Minute)
		d.expect(200, "PUT", "/box/k", "old")
		time.Sleep(time.Second)
		equal(t, "status", record(d.handler, slow).Code, 200)
	})
}

func TestARelayedSettingThatArrivesLateReplacesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		send := func(method, body string) int {
			return record(d.handler, relayed(t, "192.0.2.1", method, "/box?lifecycle", body)).Code
		}
		late := relayed(t, "192.0.2.1", "PUT", "/box?lifecycle", logRules)
		time.Sleep(time.Second)
		equal(t, "the rules' deletion", send("DELETE", ""), 204)
		equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
		d.expect(404, "GET", "/box?lifecycle", "")
		equal(t, "a retry", send("PUT", logRules), 200)
		equal(t, "a deletion in the same second", send("DELETE", ""), 204)
	})
}

func TestARelayedClientIsNotRefusedForItsOwnWritesBelowLevelFour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		members := rostertest.New()
		members.SetLevel(levels.Fourth - 1)
		d.gateway.Roster = members
		sign := func(method, body string) *http.Request { return relayed(t, "192.0.2.1", method, "/box/k", body) }
		late := sign("PUT", "stale")
		time.Sleep(time.Second)
		slow := []*http.Request{sign("PUT", "first"), sign("DELETE", ""), sign("PUT", "last")}
		time.Sleep(time.Minute) // so their clock seems that slow
		for i, r := range slow {
			if w := record(d.handler, r); w.Code >= 300 {
				t.Errorf("write %d got %s", i, w.Body)
			}
		}
		equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
		d.holds("/box/k", "last")
	})
}

func TestARelayedWriteThatArrivesAfterAThirdReplacesNoLaterOne(t *testing.T) {
	if knownbug.Open(t, "cut-off-client", `contents: got stale`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		late := relayed(t, "192.0.2.1", "PUT", "/box/k", "stale")
		time.Sleep(time.Second)
		equal(t, "the later write", record(d.handler, relayed(t, "192.0.2.1", "PUT", "/box/k", "later")).Code, 200)
		d.expect(200, "PUT", "/box/k?tagging", tagging("another client's"))
		time.Sleep(time.Second)
		record(d.handler, late)
		equal(t, "contents", d.expect(200, "GET", "/box/k", "").Body.String(), "later")
	})
}
