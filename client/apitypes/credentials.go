package apitypes

// Identity describes the token that sent a request.
type Identity struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Tenant    string `json:"tenant,omitzero"`
	ClusterID string `json:"cluster_id,omitzero" doc:"Identifies the cluster. A restore keeps it."`
}

// An EnrollmentRequest registers a host and asks for its certificate.
type EnrollmentRequest struct {
	Name           string `json:"name"`
	Rack           string `json:"rack,omitzero"`
	TunnelAddress  string `json:"tunnel_address,omitzero" doc:"IP or IP:port. Required unless the host is registered."`
	SigningRequest string `json:"signing_request" doc:"PKCS #10 request in PEM. A signature by the former certificate may follow it."`
}

// An Enrollment holds what a host needs to run its switch.
type Enrollment struct {
	HostID          uint64   `json:"host_id"`
	Certificate     string   `json:"certificate" doc:"The host's certificate in PEM."`
	Authority       string   `json:"authority" doc:"The cluster's CA certificate in PEM."`
	SwitchAddresses []string `json:"switch_addresses" doc:"The address on which each replica serves switches."`
	Version         uint64   `json:"version" doc:"The version at which the host enrolled."`
	MinTableVersion uint64   `json:"min_table_version" doc:"The host must discard a stored table of an earlier version."`
}

// VersionMarksHeader states that the caller of an enrollment applies Enrollment.MinTableVersion. It is a header, because a
// replica of an earlier release rejects an unknown field.
const VersionMarksHeader = "Fabric-Version-Marks"
