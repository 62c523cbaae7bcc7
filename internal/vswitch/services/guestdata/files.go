package guestdata

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeByteOrderMark converts text that starts with a byte order mark to UTF-8 without one. It leaves anything else as it is.
func decodeByteOrderMark(content []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), content)
	return decoded, err
}

// ParsePublicKeys returns the keys of an authorized_keys file. A guest would skip a damaged one silently, and be unreachable.
func ParsePublicKeys(content []byte) (keys []string, err error) {
	if content, err = decodeByteOrderMark(content); err != nil {
		return nil, err
	}
	if bytes.Contains(content, []byte("PRIVATE KEY-----")) {
		return nil, errors.New("this is a private key, expected the public one, whose file name usually ends in .pub")
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		if _, _, _, _, err := ssh.ParseAuthorizedKey([]byte(line)); err != nil {
			return nil, fmt.Errorf("line %d is no SSH public key, such as \"ssh-ed25519 AAAA...\": %w", index+1, err)
		}
		keys = append(keys, line)
	}
	return keys, nil
}

// normalizeUserData undoes what an editor does to a text, which would make cloud-init ignore it or its script fail:
// a byte order mark, and carriage returns after a first line that starts with "#". Other content, such as gzip or MIME, is unchanged.
func normalizeUserData(content []byte) ([]byte, error) {
	content, err := decodeByteOrderMark(content)
	if firstLine, _, _ := bytes.Cut(content, []byte("\n")); bytes.HasPrefix(firstLine, []byte("#")) && bytes.HasSuffix(firstLine, []byte("\r")) {
		content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	}
	return content, err
}

// ParseKeysFile is ParsePublicKeys for a file that a user has named, which must have a key.
func ParseKeysFile(content []byte) ([]string, error) {
	keys, err := ParsePublicKeys(content)
	if err == nil && len(keys) == 0 {
		return nil, errors.New("the file has no key")
	}
	return keys, err
}

// userDataHeader matches the starts by which cloud-init recognizes a format that can contain a cloud-config.
var userDataHeader = regexp.MustCompile(`(?i)^\s*(#cloud-|#!|## *template:)|mime-version:`)

// ParseUserDataFile refuses what cloud-init would ignore silently.
func ParseUserDataFile(content []byte) ([]byte, error) {
	content, err := normalizeUserData(content)
	switch {
	case err == nil && len(content) == 0:
		return nil, errors.New("the file is empty")
	case bytes.Contains(content, []byte("\n#cloud-config")) && !userDataHeader.Match(content):
		return nil, errors.New("#cloud-config must be the first line, or cloud-init ignores the file")
	default:
		return content, err
	}
}
