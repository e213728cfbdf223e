package rescue

import "keyroute.example/keyroute/internal/index"

// NoteEarlierCopy leaves the bucket's file as RestoreAs of release 0.5 did.
func (s *Service) NoteEarlierCopy(of index.Bucket, name string) error {
	f, err := s.fileOf(of)
	if err != nil {
		return err
	}
	return f.change(func(a *about) { a.As = name })
}
