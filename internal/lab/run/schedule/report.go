package schedule

// Values of Violation.Check.
const (
	checkSavedChanges   = "saved_changes"
	checkEqualReplicas  = "equal_replicas"
	checkWritesResume   = "writes_resume"
	checkRevokedPackets = "revoked_packets"
	checkRevokedTokens  = "revoked_tokens"
	checkFailStatic     = "fail_static"
	checkConvergence    = "convergence"
	checkReporting      = "reporting"
	checkNoExit         = "no_exit"
	checkConnections    = "connections"
	checkFeatureGate    = "feature_gate"
)

// A Violation is a failed check.
type Violation struct {
	Check  string `json:"check"`
	Step   int    `json:"step"`
	Detail string `json:"detail"`
}

// Totals counts what one schedule or a campaign did.
type Totals struct {
	// Counts holds the numbers of checked answers, changes and packets.
	Counts  map[string]int `json:"counts"`
	Actions map[string]int `json:"actions"`
	// Exemptions holds the numbers of exempt packets and lost changes.
	Exemptions map[string]int `json:"exemptions"`
}

// A Report is the result of one schedule.
type Report struct {
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	Totals
	Violation *Violation `json:"violation,omitempty"`
	// Error is why the schedule could not be run.
	Error string `json:"error,omitempty"`
}

func newTotals() Totals {
	return Totals{Counts: map[string]int{}, Actions: map[string]int{}, Exemptions: map[string]int{}}
}

func newReport(seed uint64) Report { return Report{Seed: seed, Totals: newTotals()} }
