package s3

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// office is a bucket on the real index. The client sends its requests to desk, and their repeats there or to spare.
type office struct {
	t           *testing.T
	blocks      *objecttest.Hosts
	owner       *desk // which does what happens in between
	desk, spare *desk
	in          string // the bucket's name for those two
	mode        string // of its versioning

	upload        string // the target of the one that it adds a part to
	key, id, etag string // of the object that the request finds
}

var versioningModes = map[string]object.Versioning{
	"plain": {}, "suspended": {Status: object.Suspended}, "locking": {Status: object.Enabled, Locking: true},
}

func newOffice(t *testing.T, member, mode string) *office {
	partition := func(member, name string) uint16 {
		m := seal.NewMember(new(indextest.Cooperative).Member(member))
		return index.Bucket{Owner: m.Key(), Salt: m.Salt(name)}.Partition()
	}
	founded := []uint16{partition("owner", ""), partition("friend", ""), partition("owner", "box")}
	c := indextest.New(t, indextest.Options{Homes: 3, Delay: time.Millisecond, Partitions: founded})
	o := &office{t: t, blocks: objecttest.NewHosts(), in: "box", mode: mode}
	open := func(member string) *desk {
		seats := c.Gateway(member)
		g := object.New(object.Config{Member: seats.Member, Device: seats.Key, Index: seats, Blocks: o.blocks.Blocks(), Roster: c.Roster})
		return &desk{t: t, gateway: g, key: fullKey, handler: New(Config{Store: g, Keys: testKeys})}
	}
	o.owner, o.desk, o.spare = open("owner"), open(member), open(member)
	must(t, o.owner.gateway.CreateBucketWith(t.Context(), "box", versioningModes[mode]))
	if member != "owner" {
		var err error
		o.in, err = o.desk.gateway.Accept(t.Context(), o.share(true))
		must(t, err)
	}
	return o
}

func (o *office) share(write bool) bucket.Offer {
	offer, err := o.owner.gateway.Share(o.t.Context(), "box", o.desk.gateway.Member.Key(), write)
	must(o.t, err)
	return offer
}

// call is a request. In its target and its headers, KEY, ID and ETAG stand for those of the object, and IN for the bucket.
type call struct {
	method, target, body string
	headers              []string
}

func (o *office) send(to *desk, c call, attempt int) *httptest.ResponseRecorder {
	fill := strings.NewReplacer("KEY", o.key, "ID", o.id, "ETAG", o.etag, "IN", o.in).Replace
	headers := []string{"Amz-Sdk-Invocation-Id", o.key, "Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=3", attempt)}
	for _, h := range c.headers {
		headers = append(headers, fill(h))
	}
	if strings.HasPrefix(c.body, "<Delete>") {
		c.body = fill(c.body)
	}
	return to.do(c.method, fill(c.target), c.body, headers...)
}

func retention(days int) string {
	until := time.Now().AddDate(0, 0, days).UTC().Format(time.RFC3339)
	return "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>" + until + "</RetainUntilDate></Retention>"
}

func tagging(value string) string {
	return "<Tagging><TagSet><Tag><Key>k</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

// kindsOfWrite has a request of each kind. It is empty if the kind does not apply.
var kindsOfWrite = map[string]func(*office) call{
	"put":     fixedCall("PUT", "/IN/KEY", "mine"),
	"put if":  fixedCall("PUT", "/IN/KEY", "mine", "If-Match", "ETAG"),
	"copy":    fixedCall("PUT", "/IN/KEY", "", "X-Amz-Copy-Source", "IN/source-KEY"),
	"copy if": fixedCall("PUT", "/IN/KEY", "", "X-Amz-Copy-Source", "IN/source-KEY?versionId=null", "If-Match", "ETAG"),
	"copy onto itself": fixedCall("PUT", "/IN/KEY", "",
		"X-Amz-Copy-Source", "IN/KEY?versionId=ID", "X-Amz-Metadata-Directive", "REPLACE"),
	"delete":          fixedCall("DELETE", "/IN/KEY", ""),
	"delete if":       fixedCall("DELETE", "/IN/KEY", "", "If-Match", "ETAG"),
	"delete by id":    fixedCall("DELETE", "/IN/KEY?versionId=ID", ""),
	"delete by id if": fixedCall("DELETE", "/IN/KEY?versionId=ID", "", "If-Match", "ETAG"),
	"batch": fixedCall("POST", "/IN?delete",
		"<Delete><Object><Key>KEY</Key><VersionId>ID</VersionId></Object><Object><Key>KEY</Key><VersionId>bad</VersionId></Object></Delete>"),
	"tags":       fixedCall("PUT", "/IN/KEY?tagging", tagging("mine")),
	"tags by id": fixedCall("PUT", "/IN/KEY?tagging&versionId=ID", tagging("mine")),
	"retention": func(o *office) call {
		if o.mode != "locking" {
			return call{}
		}
		return call{method: "PUT", target: "/IN/KEY?retention&versionId=ID", body: retention(1)}
	},
	"part":        partCall("part"),
	"part copied": partCall("", "X-Amz-Copy-Source", "IN/source-KEY"),
	"complete": func(o *office) call {
		url, completion := o.desk.startUpload("/"+o.in+"/"+o.key, "mine")
		return call{method: "POST", target: url, body: completion}
	},
}

func partCall(body string, headers ...string) func(*office) call {
	return func(o *office) call {
		o.upload, _ = o.desk.startUpload("/"+o.in+"/"+o.key, "earlier")
		return call{"PUT", o.upload + "&partNumber=1", body, headers}
	}
}

func fixedCall(method, target, body string, headers ...string) func(*office) call {
	return func(o *office) call {
		c := call{method, target, body, slices.Clone(headers)}
		if o.mode == "locking" && len(headers) > 1 { // such a bucket has no version "null"
			c.headers[1] = strings.TrimSuffix(c.headers[1], "?versionId=null")
		}
		return c
	}
}

// inBetween is what happens between an attempt and its repeat. Each but the first would have a new request refused, or
// would be undone by it. It returns what puts things right for the next case, or nil.
var inBetween = map[string]func(*office) (undo func()){
	"nothing": func(*office) func() { return nil },
	"the same bytes are stored again": func(o *office) func() {
		o.owner.expect(200, "PUT", "/box/"+o.key, "first", "If-None-Match", "other")
		return nil
	},
	"the object and the source are erased": func(o *office) func() {
		for _, key := range []string{o.key, "source-" + o.key} {
			id := o.owner.do("HEAD", "/box/"+key, "").Header().Get("X-Amz-Version-Id")
			o.owner.expect(204, "DELETE", "/box/"+key+"?versionId="+orNull(id), "", "X-Amz-Bypass-Governance-Retention", "true")
		}
		return nil
	},
	"the object is tagged and locked for longer": func(o *office) func() {
		o.owner.do("PUT", "/box/"+o.key+"?tagging", tagging("later"))
		o.owner.do("PUT", "/box/"+o.key+"?retention", retention(2))
		return nil
	},
	"the quota fills": func(o *office) func() {
		o.blocks.Fail(nil, block.ErrQuota)
		return func() { o.blocks.Fail(nil, nil) }
	},
	"the key becomes read-only": func(o *office) func() {
		return o.withKey(func(id string) (config.S3Key, error) {
			return config.S3Key{ID: id, Secret: fullKey.Secret, ReadOnly: true}, nil
		})
	},
	"the key is removed": func(o *office) func() {
		return o.withKey(func(string) (config.S3Key, error) { return config.S3Key{}, config.ErrNoKey })
	},
	"the key's group is no longer managed": func(o *office) func() {
		denied := func(config.S3Key) (object.Stores, error) { return nil, object.ErrDenied }
		o.desk.handler.(*handler).groups, o.spare.handler.(*handler).groups = denied, denied
		return o.withKey(func(id string) (config.S3Key, error) {
			return config.S3Key{ID: id, Secret: fullKey.Secret, Group: identity.Key{1}}, nil
		})
	},
	"the guest may only read": func(o *office) func() {
		if o.in == "box" {
			return nil
		}
		o.share(false)
		return func() { o.share(true) }
	},
}

func (o *office) withKey(keys func(string) (config.S3Key, error)) (undo func()) {
	set := func(keys func(string) (config.S3Key, error)) {
		o.desk.handler.(*handler).auth.Keys, o.spare.handler.(*handler).auth.Keys = keys, keys
	}
	set(keys)
	return func() { set(testKeys) }
}

func orNull(id string) string {
	if id == "" {
		return object.NullVersion
	}
	return id
}

// state is all that a client can read of the key.
func (o *office) state() string {
	state := o.owner.expect(200, "GET", "/box?versions&prefix="+o.key, "").Body.String()
	for _, part := range []string{"", "?tagging", "?retention"} {
		if w := o.owner.do("GET", "/box/"+o.key+part, ""); w.Code == 200 {
			state += w.Body.String()
		}
	}
	return state
}

// told is what an answer says of the write.
func told(w *httptest.ResponseRecorder) string {
	h := w.Header()
	etag := h["ETag"] //nolint:staticcheck // it is sent in this case
	return fmt.Sprint(w.Code, h.Get("X-Amz-Version-Id"), h.Get("X-Amz-Delete-Marker"), etag, w.Body)
}

func TestARepeatIsNeitherRefusedNorMadeAgain(t *testing.T) {
	for _, member := range []string{"owner", "friend"} {
		for mode := range versioningModes {
			for event := range inBetween {
				if testing.Short() && (member == "owner") == (mode == "locking") {
					continue
				}
				t.Run(strings.Join([]string{member, mode, event}, ", "), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						o := newOffice(t, member, mode)
						for i, kind := range slices.Sorted(maps.Keys(kindsOfWrite)) {
							o.key = fmt.Sprintf("k%02d", i)
							o.repeat(kind, event)
						}
					})
				})
			}
		}
	}
}

// repeat sends a request whose answer is lost, and then sends it again to each gateway.
func (o *office) repeat(kind, event string) {
	o.owner.expect(200, "PUT", "/box/source-"+o.key, "source")
	made := o.owner.expect(200, "PUT", "/box/"+o.key, "first")
	o.id, o.etag = orNull(made.Header().Get("X-Amz-Version-Id")), etagIn(made)
	request := kindsOfWrite[kind](o)
	if request.method == "" {
		return
	}
	first := o.send(o.desk, request, 1)
	if first.Code >= http.StatusMultipleChoices {
		o.t.Fatalf("%s got %s", kind, told(first))
	}
	time.Sleep(2 * time.Second)
	undo := inBetween[event](o)
	before := o.state()
	for i, to := range []*desk{o.desk, o.spare} {
		again := o.send(to, request, 2+i)
		// Whoever has lost the right to write may not ask the seats. It must only not be told that nothing was written.
		mayNotAsk := undo != nil && event != "the quota fills"
		inDoubt := again.Code == http.StatusConflict || again.Code == http.StatusServiceUnavailable
		if told(again) != told(first) && (!mayNotAsk || !inDoubt) {
			o.t.Errorf("%s: repeat %d got %s, and the first attempt %s", kind, i+1, told(again), told(first))
		}
		if after := o.state(); after != before {
			o.t.Errorf("%s: repeat %d has changed\n%s\nto\n%s", kind, i+1, before, after)
		}
	}
	if undo != nil {
		undo()
	}
}

func TestARefusalStandsIfEveryEarlierAttemptWasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, "owner", "plain")
		o.blocks.Fail(nil, block.ErrQuota)
		for status, request := range map[int]call{
			507: {method: "PUT", target: "/IN/KEY", body: "mine"},
			404: {method: "PUT", target: "/IN/KEY", headers: []string{"X-Amz-Copy-Source", "IN/absent"}},
		} {
			o.key = fmt.Sprint(status)
			for attempt := 1; attempt <= 3; attempt++ {
				equal(t, "status", o.send(o.desk, request, attempt).Code, status)
			}
		}
	})
}

func TestOnlyOneOfTwoConditionalDeletesWinsUnderAnyName(t *testing.T) {
	for mode := range versioningModes {
		synctest.Test(t, func(t *testing.T) {
			o := newOffice(t, "owner", mode)
			made := o.owner.expect(200, "PUT", "/box/job", "job")
			byID := "/box/job?versionId=" + orNull(made.Header().Get("X-Amz-Version-Id"))
			o.desk.expect(204, "DELETE", byID, "", "If-Match", etagIn(made))
			o.spare.expect(404, "DELETE", byID, "", "If-Match", etagIn(made))
			o.spare.expect(204, "DELETE", byID, "")
		})
	}
}

func TestACopyOntoItselfUndoesNoWriteUnderAnyName(t *testing.T) {
	for _, status := range []string{"", "Suspended"} {
		for _, name := range []string{"", "?versionId=null", "?versionId=" + strings.Repeat("0", 32)} {
			a, b := twoDesks(t)
			b.expect(200, "PUT", "/box/k", "old")
			if status != "" {
				b.expect(200, "PUT", "/box?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
				b.expect(200, "PUT", "/box/k?tagging", tagging("so that it has a head"))
				b.expect(200, "PUT", "/box/k", "old")
			}
			a.beforeReserve = sync.OnceFunc(func() { b.expect(200, "PUT", "/box/k", "new") })
			w := a.do("PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k"+name, "X-Amz-Metadata-Directive", "REPLACE")
			if w.Code != http.StatusNotFound {
				equal(t, "status", w.Code, 200)
				b.holds("/box/k", "new")
			}
		}
	}
}

func TestAnObjectCanBeCopiedOntoItselfForARedirectOrForEncryption(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "page", "X-Amz-Meta-Kept", "yes")
	a.expect(400, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k")
	a.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", encryptionHeader, ownEncryption)
	a.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", redirectAttribute, "/new")
	got := fmt.Sprint(a.expect(200, "HEAD", "/box/k", "").Header())
	equal(t, got, strings.Contains(got, "[/new]") && strings.Contains(got, "[yes]"), true)
}

func TestAnAttemptThatArrivesAfterALaterOneWasRefusedHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, "owner", "plain")
		o.key = "lock"
		take := call{"PUT", "/IN/KEY", "mine", []string{"If-None-Match", "*"}}
		o.owner.expect(200, "PUT", "/box/lock", "held")
		equal(t, "the second attempt", o.send(o.desk, take, 2).Code, 412)
		o.owner.expect(204, "DELETE", "/box/lock", "")
		equal(t, "the first", o.send(o.desk, take, 1).Code, 503)
		o.owner.expect(404, "GET", "/box/lock", "")
	})
}

func TestARepeatUndoesNoLaterChangeOfABucketOrAnUpload(t *testing.T) {
	versioning := func(status string) string {
		return "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>"
	}
	for kind, play := range map[string]func(o *office, twice func(call, func()) *httptest.ResponseRecorder){
		"versioning": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			twice(call{method: "PUT", target: "/box?versioning", body: versioning("Suspended")}, func() {
				o.owner.expect(200, "PUT", "/box?versioning", versioning("Enabled"))
			})
			equal(o.t, "status", field(o.owner.expect(200, "GET", "/box?versioning", ""), "Status"), "Enabled")
		},
		"a setting": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			twice(call{method: "PUT", target: "/box?tagging", body: tagging("first")}, func() {
				o.owner.do("PUT", "/box?tagging", tagging("later"))
			})
			equal(o.t, "tag", field(o.owner.expect(200, "GET", "/box?tagging", ""), "Value"), "later")
		},
		"deletion": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			twice(call{method: "DELETE", target: "/box"}, func() { o.owner.expect(200, "PUT", "/box", "") })
			o.owner.expect(200, "HEAD", "/box", "")
		},
		"creation": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			o.owner.expect(204, "DELETE", "/box", "")
			twice(call{method: "PUT", target: "/box"}, func() { o.owner.expect(204, "DELETE", "/box", "") })
			o.owner.expect(404, "HEAD", "/box", "")
		},
		"a new upload": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			id := field(twice(call{method: "POST", target: "/box/k?uploads"}, func() {}), "UploadId")
			o.owner.expect(204, "DELETE", "/box/k?uploadId="+id, "")
			equal(o.t, "a repeat after its end", o.send(o.desk, call{method: "POST", target: "/box/k?uploads"}, 4).Code, 200)
			equal(o.t, "uploads left", field(o.owner.expect(200, "GET", "/box?uploads", ""), "UploadId"), "")
		},
		"an abort": func(o *office, twice func(call, func()) *httptest.ResponseRecorder) {
			url, _ := o.desk.startUpload("/box/k", "part")
			twice(call{method: "DELETE", target: url}, func() {})
		},
	} {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				o := newOffice(t, "owner", "plain")
				o.key = "k"
				play(o, func(request call, meanwhile func()) *httptest.ResponseRecorder {
					first := o.send(o.desk, request, 1)
					equal(t, told(first), first.Code < http.StatusMultipleChoices, true)
					meanwhile()
					for i, to := range []*desk{o.desk, o.spare} {
						equal(t, "the repeat", told(o.send(to, request, 2+i)), told(first))
					}
					return first
				})
			})
		})
	}
}

func TestARepeatedPartIsNotStoredAgainOrCalledRefused(t *testing.T) {
	for _, kind := range []string{"part", "part copied"} {
		for event, play := range map[string]func(o *office){
			"replaced": func(o *office) { o.desk.expect(200, "PUT", o.upload+"&partNumber=1", "later") },
			"aborted":  func(o *office) { o.desk.expect(204, "DELETE", o.upload, "") },
			"completed": func(o *office) {
				etag := field(o.desk.expect(200, "GET", o.upload, ""), "ETag")
				o.desk.expect(200, "POST", o.upload,
					"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
			},
		} {
			t.Run(kind+", "+event, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					o := newOffice(t, "owner", "plain")
					o.key = "k"
					o.owner.expect(200, "PUT", "/box/source-k", "source")
					request := kindsOfWrite[kind](o)
					first := o.send(o.desk, request, 1)
					equal(t, "the first attempt", first.Code, 200)
					play(o)
					parts := func() string { return field(o.desk.do("GET", o.upload, ""), "ETag") }
					before := parts()
					for i, to := range []*desk{o.desk, o.spare} {
						again := o.send(to, request, 2+i)
						if again.Code != 200 && again.Code != 503 { // the seats keep no part that has gone
							t.Errorf("repeat %d got %s", i+1, told(again))
						}
						equal(t, "the part", parts(), before)
					}
				})
			})
		}
	}
}
