package files

import (
	"archive/zip"
	"context"
	"io"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

// zip writes a folder as an archive. It compresses nothing, as the archive only crosses this machine.
func (s *Service) zip(ctx context.Context, out io.Writer, folder Path) error {
	archive := zip.NewWriter(out)
	err := s.walk(ctx, folder, func(listed object.Summary) error {
		return s.do(ctx, func(ctx context.Context, r request) error {
			o, err := r.Stat(ctx, folder.Bucket, listed.Key)
			if err != nil {
				return err
			}
			name := confined(folder.Name() + "/" + o.Key[len(folder.Key):])
			if strings.HasSuffix(name, "/") && o.Size > 0 {
				name += "_"
			}
			entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Modified: o.Modified})
			if err != nil || o.Size == 0 {
				return err
			}
			return o.WriteRange(ctx, taker{entry, r.place}, 0, o.Size)
		})
	})
	if err != nil {
		return err
	}
	return archive.Close()
}

// confined keeps a guest's key from unpacking outside the archive's folder.
func confined(name string) string {
	parts := strings.Split(strings.ReplaceAll(name, `\`, "_"), "/")
	for i, part := range parts {
		if part != "" && strings.Trim(part, ". ") == "" {
			parts[i] = "_" + part + "_"
		}
	}
	return strings.Join(parts, "/")
}
