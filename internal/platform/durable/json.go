package durable

import (
	"fmt"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// WriteJSON is WriteFile for the indented JSON encoding of value.
func WriteJSON(path string, value any, mode os.FileMode) error {
	content, err := json.Marshal(value, jsontext.WithIndent("  "))
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, append(content, '\n'), mode)
}

// ReadJSON decodes the JSON object in the file at path, whose field format_version must equal formatVersion.
func ReadJSON[Value any](path string, formatVersion int) (value Value, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(content, &header) == nil && header.FormatVersion != formatVersion {
		return value, fmt.Errorf("%s has format_version %d, expected %d", path, header.FormatVersion, formatVersion)
	}
	var decoded Value
	if err := json.Unmarshal(content, &decoded); err != nil {
		return value, fmt.Errorf("parse %s: %w", path, err)
	}
	return decoded, nil
}
