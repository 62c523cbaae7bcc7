package guestdata

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutGetDelete(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "guests"))
	require.NoError(t, directory.Delete(7))
	expected := Data{InstanceID: "id", Hostname: "web", PublicKeys: []string{"ssh-ed25519 AAAA"}, UserData: []byte{0x1f, 0x8b, 0xff}}
	require.NoError(t, directory.Put(7, expected))
	require.ErrorContains(t, directory.Put(7, Data{UserData: make([]byte, MaxUserDataSize+1)}), "the user data has more than 65536 bytes")
	actual, err := directory.Get(7)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	info, err := os.Stat(filepath.Join(string(directory), "7.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	require.NoError(t, directory.Delete(7))
	_, err = directory.Get(7)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestStoredFormat(t *testing.T) {
	directory := t.TempDir()
	content := `{"format_version":1,"instance_id":"id","hostname":"web","public_keys":["key"],"user_data":"IyE="}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1a.json"), []byte(content), 0o600))
	actual, err := Directory(directory).Get(0x1a)
	require.NoError(t, err)
	require.Equal(t, Data{InstanceID: "id", Hostname: "web", PublicKeys: []string{"key"}, UserData: []byte("#!")}, actual)
}

func TestPutFollowsNoLinkOutOfTheParent(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "guests"), t.TempDir()
	require.NoError(t, os.Symlink(target, link))
	require.Error(t, Directory(link).Put(7, Data{}))
	require.NoFileExists(t, filepath.Join(target, "7.json"))
}

const testKey = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA user@example"

func TestParsePublicKeys(t *testing.T) {
	actual, err := ParsePublicKeys([]byte("\ufeff# Keys\r\n\r\n " + testKey + " \r\n" + testKey))
	require.NoError(t, err)
	require.Equal(t, []string{testKey, testKey}, actual)
	_, err = ParsePublicKeys([]byte(testKey + "\n" + testKey[:40]))
	require.ErrorContains(t, err, "line 2 is no SSH public key")
	_, err = ParsePublicKeys([]byte("-----BEGIN OPENSSH PRIVATE KEY-----\n"))
	require.ErrorContains(t, err, "this is a private key")
}

func TestParseUserDataFile(t *testing.T) {
	for input, expected := range map[string]string{
		"\ufeff#!/bin/sh\r\ntrue\r\n": "#!/bin/sh\ntrue\n",
		"\xff\xfe#\x00!\x00":          "#!",
		"#!/bin/sh\necho '\r\n'":      "#!/bin/sh\necho '\r\n'",
		"\x1f\x8b\xff\r\n":            "\x1f\x8b\xff\r\n",
	} {
		actual, err := ParseUserDataFile([]byte(input))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	_, err := ParseUserDataFile([]byte("---\n#cloud-config\n"))
	require.ErrorContains(t, err, "must be the first line")
}
