package clientenv

import (
	"bytes"
	"unsafe"

	"golang.org/x/sys/windows"
)

// systemRoots lists the authorities that Windows has installed so far. Go's own pool cannot be listed.
func systemRoots() (roots [][]byte) {
	store, err := windows.CertOpenSystemStore(0, windows.StringToUTF16Ptr("ROOT"))
	if err != nil {
		return nil
	}
	defer func() { _ = windows.CertCloseStore(store, 0) }()
	var root *windows.CertContext
	for {
		root, _ = windows.CertEnumCertificatesInStore(store, root) // it frees the one before, and ends with an error
		if root == nil {
			return roots
		}
		roots = append(roots, bytes.Clone(unsafe.Slice(root.EncodedCert, root.Length)))
	}
}
