package stick

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"keyroute.example/keyroute/internal/wake"
)

// These fit the smallest screen, of 1024 by 768, in the console's large font.
const columns, rows = 63, 24

// poll is how often a screen looks whether what it waits for has happened.
const poll = 2 * time.Second

const clearScreen = "\x1b[H\x1b[2J"

// Screen is a Linux console.
type Screen struct {
	out   io.Writer
	typed <-chan string
}

// NewScreen reads the keyboard from now on. It drops a line that is typed while nothing is asked, which would otherwise
// answer the next question unseen.
func NewScreen(keyboard io.Reader, out io.Writer) *Screen {
	typed := make(chan string)
	go func() {
		defer close(typed)
		for lines := bufio.NewScanner(keyboard); lines.Scan(); {
			select {
			case typed <- lines.Text():
			default:
			}
		}
	}()
	return &Screen{out: out, typed: typed}
}

// Show replaces the screen with these paragraphs. One that begins with a space is a table, and keeps its lines.
func (s *Screen) Show(paragraphs ...string) {
	text := clearScreen
	for _, paragraph := range paragraphs {
		if !strings.HasPrefix(paragraph, " ") {
			paragraph = wrap(printable(paragraph))
		}
		text += "\n" + paragraph + "\n"
	}
	fmt.Fprint(s.out, text+"\n")
}

// Ask shows paragraphs, and waits for a line.
func (s *Screen) Ask(ctx context.Context, paragraphs ...string) (string, error) {
	s.Show(paragraphs...)
	return s.readLine(ctx)
}

func (s *Screen) readLine(ctx context.Context) (string, error) {
	fmt.Fprint(s.out, "> ")
	select {
	case line, open := <-s.typed:
		if !open {
			return "", io.EOF
		}
		return line, nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// scroll adds the lines of a text as they come. The console cannot scroll back, so it waits whenever the screen is full.
func (s *Screen) scroll(ctx context.Context, text io.Reader) error {
	const room = rows - 6 // beside a title and a question
	used := 0
	for lines := bufio.NewScanner(text); lines.Scan(); {
		for row := range strings.SplitSeq(wrap(printable(lines.Text())), "\n") {
			if used += 1 + len(row)/(columns+1); used > room {
				fmt.Fprintln(s.out, "\nPress Enter for more.")
				if _, err := s.readLine(ctx); err != nil {
					return err
				}
				s.Show()
				used = 1
			}
			fmt.Fprintln(s.out, row)
		}
	}
	fmt.Fprintln(s.out, "\nPress Enter.")
	_, err := s.readLine(ctx)
	return err
}

// agrees asks until the answer is yes or no.
func (s *Screen) agrees(ctx context.Context, paragraphs ...string) (bool, error) {
	for {
		line, err := s.Ask(ctx, append(paragraphs, "Type yes or no, and press Enter.")...)
		if err != nil {
			return false, err
		}
		switch word(line) {
		case "y", "yes":
			return true, nil
		case "n", "no":
			return false, nil
		}
	}
}

// repeatUntil shows a screen again and again, and interrupts it as soon as something has happened.
func repeatUntil(ctx context.Context, hasHappened func() bool, screen func(context.Context) error) error {
	if hasHappened() {
		return nil
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for wake.After(waiting, poll) && !hasHappened() {
			continue
		}
		stop()
	}()
	for waiting.Err() == nil {
		if err := screen(waiting); err != nil && waiting.Err() == nil {
			return err
		}
	}
	return ctx.Err()
}

func word(line string) string { return strings.ToLower(strings.TrimSpace(line)) }

// printable keeps a neighbour's name for their Wi-Fi, or a donor's for their disk, from commanding the console.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return ' '
		}
		return r
	}, text)
}

func wrap(paragraph string) string {
	lines := []string{""}
	for word := range strings.FieldsSeq(paragraph) {
		switch last := &lines[len(lines)-1]; {
		case *last == "":
			*last = word
		case len(*last)+1+len(word) <= columns:
			*last += " " + word
		default:
			lines = append(lines, word)
		}
	}
	return strings.Join(lines, "\n")
}
