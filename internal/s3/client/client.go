// Package client is what a gateway knows of S3 clients. No other package looks at a User-Agent.
//
// Clients differ in how they can be kept waiting, and in which failures they notice.
package client

import (
	"cmp"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/admit"
)

// Leave is what a client does after `Expect: 100-continue`, while it has not been given leave to send its body.
type Leave int

const (
	// Hasty clients must be given leave within a second. They go by a timer, and then send the body anyway, or never.
	Hasty Leave = iota
	// SendsAnyway is for those that send after a second, but do not mind that the body is not taken.
	SendsAnyway
	// Waits is for those that hold their body for as long as an interim answer is unfinished.
	Waits
)

// Profile is how to treat the sender of one request.
type Profile struct {
	// SDK is set for Amazon's SDKs.
	SDK bool
	// TakesInterim is set if it can be kept waiting. Simpler clients take an interim answer that is slow, unasked or
	// not the first for the final one.
	TakesInterim bool
	// Leave is Hasty unless it TakesInterim.
	Leave Leave
	// HangsAfterStatus is set if it reads for ever when a stream ends after the "100" of an interim answer.
	HangsAfterStatus bool
	// MissesTimeOut is set if it can time out, and then report success.
	MissesTimeOut bool
	// MissesPlainEnd is set if it reports nothing when the stream ends inside an answer.
	MissesPlainEnd bool
	// ReadsLateErrors is set if it looks for an Error element in an answer of 200.
	ReadsLateErrors bool
	// Moves is set if it is copying an object in order to delete the source.
	Moves bool
}

// family is a row of the table of clients.
type family struct {
	prefix, infix string // of the User-Agent
	Profile
	// plainHTTP is set if it can run on HTTP clients that take no interim answer, though it is an SDK.
	plainHTTP bool
}

// families lists the clients that need more than any SDK, or any other program, gets. The first that fits counts.
// Ruby's SDK and older versions of botocore are known only by their names. Other SDKs send Amz-Sdk-Request.
var families = []family{
	{infix: "aws-sdk-java", plainHTTP: true},
	{prefix: "aws-cli/", Profile: Profile{SDK: true, Leave: Waits, HangsAfterStatus: true, MissesTimeOut: true}},
	{infix: "Botocore/", Profile: Profile{SDK: true, Leave: Waits, HangsAfterStatus: true}},
	{prefix: "aws-sdk-ruby", Profile: Profile{SDK: true, Leave: Waits}},
	{infix: "aws-sdk-go", Profile: Profile{Leave: SendsAnyway}},
	{prefix: "rclone/", Profile: Profile{Leave: SendsAnyway}},
	{prefix: "aws-sdk-nodejs/", Profile: Profile{MissesPlainEnd: true}}, // version 2 of JavaScript's
}

// sdkHeader numbers an SDK's attempts at a request.
const sdkHeader = "Amz-Sdk-Request"

// Of returns the profile of a request's sender.
func Of(r *http.Request) Profile {
	agent := r.UserAgent()
	var f family
	i := slices.IndexFunc(families, func(f family) bool {
		return strings.HasPrefix(agent, f.prefix) && strings.Contains(agent, f.infix)
	})
	if i >= 0 {
		f = families[i]
	}
	p := f.Profile
	p.SDK = p.SDK || r.Header.Get(sdkHeader) != ""
	p.ReadsLateErrors = p.SDK || strings.HasPrefix(agent, "aws-sdk-")
	p.Moves = strings.HasPrefix(agent, "aws-cli/") && strings.Contains(agent, "s3.mv")
	speaksInterim := r.ProtoMajor == 1 && r.ProtoMinor > 0 && Relay(r.Header) == ""
	p.TakesInterim = p.SDK && speaksInterim && !f.plainHTTP
	if !p.TakesInterim {
		p.Leave = Hasty
	}
	return p
}

// Relay is what proxies say of a request that they have passed on, and is empty if none does. No proxy passes an unfinished
// interim answer back, and nginx takes one for the final answer.
func Relay(header http.Header) string {
	return cmp.Or(header.Get("X-Forwarded-For"), header.Get("X-Real-Ip"), header.Get("Forwarded"), header.Get("Via"))
}

// CanBeHeld reports whether its body can be left until the line has room.
func (p Profile) CanBeHeld() bool { return p.Leave != Hasty }

// features is the part of an SDK's User-Agent that differs between its requests.
var features = regexp.MustCompile(` m/\S*`)

// Program tells programs apart, by access key, User-Agent and address.
func Program(key string, r *http.Request) admit.Program {
	attempt := r.Header.Get(sdkHeader)
	machine, _, _ := net.SplitHostPort(r.RemoteAddr) // all that have none are one
	return admit.Program{
		Name:     key + "\n" + features.ReplaceAllString(r.UserAgent(), "") + "\n" + machine,
		Rationed: attempt != "",
		Retrying: strings.Contains(attempt, "attempt=2"),
	}
}
