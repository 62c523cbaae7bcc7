package api

import "fmt"

// CheckReplicaName returns an error unless a new replica may have name.
func CheckReplicaName(name string) error {
	if isValidReplicaName(name) {
		return nil
	}
	return fmt.Errorf("invalid replica name %.100q, expected 1 to %d bytes without a slash or control character, not only dots", name, maxReplicaFieldSize)
}
