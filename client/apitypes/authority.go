package apitypes

import "time"

// OperationAuthorityStep is the history's entry for POST /v1/authority, which alone can commit it. Its name is the new phase.
const OperationAuthorityStep = "authority_step"

// Values of AuthorityStatus.Phase, in the order of a rotation, which ends in AuthoritySteady.
const (
	AuthoritySteady   = "steady"
	AuthorityPrepared = "prepared"
	AuthorityReissued = "reissued"
)

// AuthorityStatus describes the cluster's CA, and the nodes that have not acknowledged the latest step of its rotation.
type AuthorityStatus struct {
	Step         uint64                 `json:"step" doc:"The number of steps that rotations have taken."`
	Version      uint64                 `json:"version,omitzero" doc:"The version that committed the last one."`
	Phase        string                 `json:"phase" enum:"steady,prepared,reissued"`
	Authorities  []AuthorityCertificate `json:"authorities" doc:"The trusted CAs. The first one signs."`
	Certificates string                 `json:"certificates" doc:"The same in PEM: the CA file of API clients."`

	PendingReplicas  []PendingNode `json:"pending_replicas"`
	PendingHosts     []PendingNode `json:"pending_hosts" doc:"The first 1000, by id."`
	PendingHostCount int           `json:"pending_host_count"`
}

// An AuthorityCertificate describes one CA.
type AuthorityCertificate struct {
	Role      string    `json:"role" enum:"current,next,former"`
	Subject   string    `json:"subject"`
	SHA256    string    `json:"sha256" doc:"The fingerprint of the certificate, in hexadecimal."`
	ExpiresAt time.Time `json:"expires_at"`
}

// A PendingNode is a replica or host that has not acknowledged a step.
type PendingNode struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// An AuthorityStep is the body of POST /v1/authority.
type AuthorityStep struct {
	Phase        string `json:"phase" enum:"steady,prepared,reissued" doc:"The phase to enter."`
	ExpectedStep uint64 `json:"expected_step" doc:"The current step. A retry of the step that followed it succeeds."`
	Certificate  string `json:"certificate,omitempty" doc:"For prepared: the next CA in PEM, with key. Without both, the controller generates one."`
	Key          string `json:"key,omitempty"`
	AbandonHosts bool   `json:"abandon_hosts,omitzero" doc:"For steady: retire the former CA although hosts are pending. They must enroll again."`
}
