package backup

import (
	"reflect"
	"testing"
)

func TestLaterSettingsKeepWhatWasChosenInTheCopy(t *testing.T) {
	before := Settings{Folders: []string{"/both", "/gone here", "/gone later"}, Skipped: []string{"/both/a"}, EveryHours: 24}
	later := Settings{Folders: []string{"/both", "/gone here", "/new later"}, Skipped: []string{"/both/a", "/both/b"}, EveryHours: 6}
	s := New(Config{Dir: t.TempDir()})
	s.state.Settings = Settings{Folders: []string{"/both", "/gone later", "/new here"}, EveryHours: 24}
	want := Settings{Folders: []string{"/both", "/new here", "/new later"}, Skipped: []string{"/both/b"}, EveryHours: 6}
	if err := s.PutBack(later, before); err != nil || !reflect.DeepEqual(s.State().Settings, want) {
		t.Errorf("the settings are %+v, %v", s.State().Settings, err)
	}
}
