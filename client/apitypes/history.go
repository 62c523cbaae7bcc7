package apitypes

import "time"

// A WatchEvent is one line of a watch stream.
type WatchEvent struct {
	Version uint64        `json:"version" doc:"Every matching entry up to this version has been sent. Resume after it."`
	Entry   *HistoryEntry `json:"entry,omitzero" doc:"Absent in a progress event."`
}

// WatchProgressInterval is the longest time for which a working replica sends nothing on a watch stream.
const WatchProgressInterval = 2 * time.Second
