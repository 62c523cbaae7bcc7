package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadJSON(t *testing.T) {
	type settings struct {
		FormatVersion int    `json:"format_version"`
		Name          string `json:"name"`
	}
	path := filepath.Join(t.TempDir(), "settings.json")
	_, err := ReadJSON[settings](path, 1)
	require.ErrorIs(t, err, os.ErrNotExist)

	expected := settings{FormatVersion: 1, Name: "a"}
	require.NoError(t, WriteJSON(path, expected, 0o600))
	actual, err := ReadJSON[settings](path, 1)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for content, expectedError := range map[string]string{
		`{"name": "a"}`:                     "format_version 0, expected 1",
		`{"format_version": 2, "name": []}`: "format_version 2, expected 1",
		`{"format_version": 1, "name": []}`: "parse " + path,
		`{"format_version": 1, "name": "a"`: "parse " + path,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := ReadJSON[settings](path, 1)
		require.ErrorContains(t, err, expectedError)
		require.Zero(t, actual)
	}
}
