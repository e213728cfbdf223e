package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	levels "keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// lateBy is just too long for a request to count as prompt.
const lateBy = 2100 * time.Millisecond

// relayed signs a request now. It is to come through a proxy, from the given address, or through a tunnel if that is empty.
func relayed(t *testing.T, from, method, target, body string, headers ...string) *http.Request {
	return relayedAt(t, time.Now(), from, method, target, body, headers...)
}

// direct stands for a relay that is not there.
const direct = "none"

func relayedAt(t *testing.T, date time.Time, from, method, target, body string, headers ...string) *http.Request {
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
	must(t, v4.NewSigner().SignHTTP(t.Context(), key, r, "UNSIGNED-PAYLOAD", "s3", region, date))
	if from != "" && from != direct {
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
							equal(t, "the later write", record(behind.handler, relayed(t, from, "PUT", "/box/k", "later")).Code, 200)
						} else {
							other.expect(200, "PUT", "/box/k", "later")
						}
						time.Sleep(lateBy)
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
		time.Sleep(lateBy)
		equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
		d.expect(404, "GET", "/box?lifecycle", "")
		equal(t, "a retry", send("PUT", logRules), 200)
		equal(t, "a deletion in the same second", send("DELETE", ""), 204)
	})
}

func TestARelayedClientIsNotRefusedForItsOwnWrites(t *testing.T) {
	for _, level := range []levels.Level{levels.Fourth - 1, levels.Fourth} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // for the gateway's tidying
			d, _ := twoDesks(t)
			members := rostertest.New()
			members.SetLevel(level)
			d.gateway.Roster = members
			late := relayed(t, "192.0.2.1", "PUT", "/box/k", "stale")
			for _, c := range []call{
				{"PUT", "/box/k", "first", nil}, {"PUT", "/box/k?tagging", tagging("a"), nil}, {"DELETE", "/box/k", "", nil},
				{"PUT", "/box/k", "last", nil},
			} {
				if w := record(d.handler, relayed(t, "192.0.2.1", c.method, c.target, c.body)); w.Code >= 300 {
					t.Errorf("%v got %s", c, w.Body)
				}
			}
			time.Sleep(lateBy)
			equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
			d.holds("/box/k", "last")
		})
	}
}

func TestALateRequestReplacesNothingWhateverFollowedIt(t *testing.T) {
	const here, elsewhere = "192.0.2.1", "192.0.2.2"
	put := func(d *desk, date time.Time, from string) {
		equal(d.t, "the later write", record(d.handler, relayedAt(d.t, date, from, "PUT", "/box/k", "later")).Code, 200)
	}
	for name, c := range map[string]struct {
		fast time.Duration // the client's clock, as it signs the late request
		then func(d, other *desk)
	}{
		"another address": {0, func(d, _ *desk) { put(d, time.Now(), elsewhere) }},
		"a third write": {0, func(d, _ *desk) {
			put(d, time.Now(), here)
			d.expect(200, "PUT", "/box/k?tagging", tagging("another client's"))
		}},
		"a third by a slow clock": {0, func(d, other *desk) {
			put(d, time.Now(), here)
			put(other, time.Now().Add(-time.Minute), direct)
		}},
		"a clock that steps back": {0, func(_, other *desk) { put(other, time.Now().Add(-time.Minute), direct) }},
		"a fast clock, and then the page": {time.Minute, func(d, _ *desk) {
			_, err := d.gateway.Put(d.t.Context(), "box", "k", nil, object.Body{Reader: strings.NewReader("later"), Size: 5})
			must(d.t, err)
		}},
		"a fast clock whose date has come": {time.Minute, func(_, other *desk) {
			put(other, time.Now().Add(time.Minute), direct)
			put(other, time.Now(), direct)
			time.Sleep(time.Minute - lateBy)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Hour) // for the gateway's tidying
				d, other := twoDesks(t)
				late := relayedAt(t, time.Now().Add(c.fast), here, "PUT", "/box/k", "stale")
				c.then(d, other)
				time.Sleep(lateBy)
				equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
				d.holds("/box/k", "later")
			})
		})
	}
}

func TestALateRequestUndoesNoChangeOfAPartOrABucket(t *testing.T) {
	status := func(s string) string {
		return "<VersioningConfiguration><Status>" + s + "</Status></VersioningConfiguration>"
	}
	for name, play := range map[string]func(d *desk) (late call, later []call){
		"a part": func(d *desk) (call, []call) {
			url, _ := d.startUpload("/box/k", "first")
			return call{"PUT", url + "&partNumber=1", "stale", nil}, []call{{"PUT", url + "&partNumber=1", "later", nil}}
		},
		"versioning": func(d *desk) (call, []call) {
			d.expect(200, "PUT", "/box?versioning", status("Enabled"))
			return call{"PUT", "/box?versioning", status("Suspended"), nil}, []call{{"PUT", "/box?versioning", status("Enabled"), nil}}
		},
		"a deletion": func(*desk) (call, []call) {
			return call{"DELETE", "/box", "", nil}, []call{{"DELETE", "/box", "", nil}, {"PUT", "/box", "", nil}}
		},
		"a creation": func(d *desk) (call, []call) {
			d.expect(204, "DELETE", "/box", "")
			return call{"PUT", "/box", "", nil}, []call{{"PUT", "/box", "", nil}, {"DELETE", "/box", "", nil}}
		},
		"an object of the bucket's last life": func(*desk) (call, []call) {
			return call{"PUT", "/box/k", "stale", nil}, []call{{"DELETE", "/box/k", "", nil}, {"DELETE", "/box", "", nil}, {"PUT", "/box", "", nil}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newOffice(t, "owner", "plain").desk
				sign := func(c call) *http.Request { return relayed(t, "192.0.2.1", c.method, c.target, c.body) }
				request, later := play(d)
				time.Sleep(time.Minute)
				late := sign(request)
				for _, c := range later {
					w := record(d.handler, sign(c))
					equal(t, w.Body.String(), w.Code < 300, true)
				}
				time.Sleep(lateBy)
				equal(t, "the late request", field(record(d.handler, late), "Code"), "RequestTimeout")
				equal(t, "a retry succeeds", record(d.handler, sign(request)).Code < 300, true)
			})
		})
	}
}

func TestARelayedUploadThatIsOvertakenSucceedsAsTheOlder(t *testing.T) {
	for _, takes := range []time.Duration{time.Second, time.Minute, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			o := newOffice(t, "owner", "plain")
			body, sender := io.Pipe()
			upload, answer := relayed(t, "192.0.2.1", "PUT", "/box/k", strings.Repeat("s", 60)), make(chan *httptest.ResponseRecorder)
			upload.Body = body
			go func() { answer <- record(o.desk.handler, upload) }()
			for i := range 60 {
				time.Sleep(takes / 60)
				if i == 30 {
					equal(t, "the quick write", record(o.spare.handler, relayed(t, "192.0.2.1", "PUT", "/box/k", "later")).Code, 200)
				}
				io.WriteString(sender, "s")
			}
			sender.Close()
			w := <-answer
			equal(t, fmt.Sprint(takes, w.Body), w.Code, 200)
			o.desk.holds("/box/k", "later")
		})
	}
}

func TestRelayedWritesThatRaceAcrossGatewaysAllSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, "owner", "plain")
		var racing sync.WaitGroup
		for i := range 8 {
			racing.Go(func() {
				for range 10 {
					r := relayed(t, fmt.Sprint("192.0.2.", i), "PUT", "/box/k", fmt.Sprint(i))
					time.Sleep(time.Duration(i+1) * 70 * time.Millisecond)
					if w := record([]*desk{o.desk, o.spare}[i%2].handler, r); w.Code != 200 {
						t.Errorf("write %d got %s", i, w.Body)
					}
				}
			})
		}
		racing.Wait()
	})
}
