package client

import (
	"context"
	"net/http"
)

// Identity describes the token that sent a request.
type Identity struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Tenant string `json:"tenant,omitzero"`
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

// GetIdentity returns the name and role of the client's token.
func (c *Client) GetIdentity(ctx context.Context) (Identity, error) {
	return getResource[Identity](ctx, c, "identity")
}

// ListTokens returns all tokens, without their secrets.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	return listResources[Token](ctx, c, "tokens")
}

// CreateToken generates a secret, commits token with the secret's hash and returns the secret. It also returns the secret
// beside an error for which IsOutcomeUnknown is true, because the token may exist.
func (c *Client) CreateToken(ctx context.Context, token Token) (secret string, err error) {
	secret = NewTokenSecret()
	token.SecretHash = HashTokenSecret(secret)
	if _, err = c.Commit(ctx, Operation{Type: OperationTokenCreate, Token: &token}); err != nil && !IsOutcomeUnknown(err) {
		return "", err
	}
	return secret, err
}

// VersionMarksHeader states that the caller of an enrollment applies Enrollment.MinTableVersion. It is a header, because a
// replica of an earlier release rejects an unknown field.
const VersionMarksHeader = "Fabric-Version-Marks"

// Enroll registers a host and returns its certificate. It needs a join token or an administrator token.
func (c *Client) Enroll(ctx context.Context, enrollment EnrollmentRequest) (Enrollment, error) {
	r := newWriteRequest(buildPath("enrollments"), enrollment, "")
	r.header = http.Header{VersionMarksHeader: {"true"}}
	return call[Enrollment](ctx, c, r)
}
