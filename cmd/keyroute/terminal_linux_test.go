package main

import (
	"errors"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
)

// typing makes a new terminal the input, and types into it once a prompt shows. It types each further piece once
// the command has read the last, and shown something for it.
func typing(t *testing.T, pieces ...string) {
	outer, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	number, err := unix.IoctlGetInt(int(outer.Fd()), unix.TIOCGPTN)
	if err := errors.Join(err, unix.IoctlSetPointerInt(int(outer.Fd()), unix.TIOCSPTLCK, 0)); err != nil {
		t.Fatal(err)
	}
	inner, err := os.OpenFile("/dev/pts/"+strconv.Itoa(number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	input := int(inner.Fd())
	stdin, stderr := os.Stdin, os.Stderr
	os.Stdin, os.Stderr = inner, inner
	keyboard.Reset(inner)
	t.Cleanup(func() {
		os.Stdin, os.Stderr = stdin, stderr
		keyboard.Reset(stdin)
		inner.Close()
		outer.Close()
	})
	go func() {
		outer.Read(make([]byte, 1))
		var shown atomic.Int64
		go func() {
			for piece := make([]byte, 4096); ; shown.Add(1) {
				if _, err := outer.Read(piece); err != nil {
					return
				}
			}
		}()
		for _, keys := range pieces {
			before := shown.Load()
			io.WriteString(outer, keys)
			for unread := 1; t.Context().Err() == nil && (unread > 0 || shown.Load() == before); {
				time.Sleep(100 * time.Millisecond)
				unread, _ = unix.IoctlGetInt(input, unix.TIOCINQ)
			}
		}
	}()
}

func TestCodesArePastedAtATerminal(t *testing.T) {
	short, other, long := paste.Encode(paste.Pledge, 1), paste.Encode(paste.Pledge, 2), paste.Encode(paste.Charter, make([]byte, 20000))
	for name, c := range map[string]struct {
		keys  string
		codes int
	}{
		"a long line":               {long + "\r\r", 1},
		"a whole message":           {"Send this:\r\r" + short + "\r\r", 1},
		"two messages":              {"Send this:\n\n" + short + "\nSend this:\n\n" + other + "\n\n", 2},
		"wrapped and double spaced": {short[:20] + "\r\n\r\n" + short[20:] + "\r\n\r\n", 1},
		"an empty line between":     {short + "\r\r" + other + "\r\r", 2},
		"empty lines before":        {"Hello\r\r\r" + short + "\r\r", 1},
		"a word erased":             {short + " keyroute-pledge-1-0\x17\r\r", 1},
		"corrected":                 {"keyroute-pledge-1-0\x15" + short[:25] + "x\x7f" + short[25:] + "\r\r", 1},
		"ended by Ctrl-D":           {short + "\x04", 1},
		"cut short":                 {short[:25] + "\r\r\r", 0},
	} {
		t.Run(name, func(t *testing.T) {
			typing(t, c.keys, "yes\r")
			text, err := codeArg{}.text(t.Context(), "it")
			if codes, damage := paste.Find(text); err != nil || len(codes) != c.codes {
				t.Errorf("%d codes in %d bytes: %v, %v", len(codes), len(text), err, damage)
			}
		})
	}
}

func TestAPasteThatPausesAtAnEmptyLineLosesNoCode(t *testing.T) {
	typing(t, paste.Encode(paste.Pledge, 1)+"\r\r", "\r\r", "Bob says\ryes\r", paste.Encode(paste.Pledge, 2)+"\r\r", "Yes\r")
	text, err := codeArg{}.text(t.Context(), "it")
	if codes, damage := paste.Find(text); err != nil || len(codes) != 2 {
		t.Errorf("%d of 2 codes: %v, %v", len(codes), err, damage)
	}
}

func TestNoEndsAPasteWithNothingDone(t *testing.T) {
	typing(t, paste.Encode(paste.Pledge, 1)+"\r\r", "no\r")
	if _, err := (codeArg{}).text(t.Context(), "it"); !errors.Is(err, errNothingDone) {
		t.Error(err)
	}
}

func TestCtrlCEndsAQuestionAndRestoresTheTerminal(t *testing.T) {
	typing(t, "key\x03")
	_, err := codeArg{}.text(t.Context(), "it")
	mode, _ := unix.IoctlGetTermios(int(os.Stdin.Fd()), unix.TCGETS)
	if !errors.Is(err, errNothingDone) || mode.Lflag&unix.ECHO == 0 {
		t.Errorf("%v, with the modes %x", err, mode.Lflag)
	}
}

func TestAnEmptyLineAfterAPhraseIsNoAnswer(t *testing.T) {
	for answer, agreed := range map[string]bool{"yes": true, "no": false} {
		t.Run(answer, func(t *testing.T) {
			typing(t, strings.Repeat("word ", phrase.Length)+"\r\r"+answer+"\r")
			phraseFlag{}.asker(t.Context())()
			if err := confirm(t.Context()); (err == nil) != agreed {
				t.Error(err)
			}
		})
	}
}
