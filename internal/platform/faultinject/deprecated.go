package faultinject

// RecordSync has no effect: the lab observes syncs from outside the process.
func RecordSync(string) error { return nil }

// RecordAppendSync has no effect.
func RecordAppendSync(string) error { return nil }
