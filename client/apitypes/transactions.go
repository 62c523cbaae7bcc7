package apitypes

// QueryIDHeader has the same random value in all attempts of one query of a switch, so that a retry joins the upload in progress.
const QueryIDHeader = "Fabric-Query-Id"

// FingerprintHeader carries CommitOptions.Fingerprint.
const FingerprintHeader = "Fabric-Fingerprint"

// A Transaction is the body of POST /v1/transactions. All of its operations are applied, or none.
type Transaction struct {
	Operations []Operation `json:"operations"`
}

// A TransactionResult describes a committed transaction or a dry run.
type TransactionResult struct {
	Version           uint64       `json:"version" doc:"The transaction's version. For a dry run, the version that it was checked against."`
	Enforcement       *Enforcement `json:"enforcement,omitzero" doc:"Present if the request had the wait parameter."`
	DryRun            bool         `json:"dry_run,omitzero"`
	Replayed          bool         `json:"replayed,omitzero" doc:"With a fingerprint: the version is that of an earlier request."`
	AffectedHosts     []string     `json:"affected_hosts,omitzero" doc:"Dry run by a token that may read hosts: the switches that it would affect."`
	AffectedHostCount int          `json:"affected_host_count,omitzero" doc:"Dry run: the number of switches that it would affect."`
}

// KeySequenceHeader repeats the value of the latest response, or is 0. It bounds the age of a request without a clock.
const KeySequenceHeader = "Fabric-Key-Sequence"
