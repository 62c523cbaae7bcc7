package client

import (
	"context"
	"net/http"

	"norvale.example/fabric/client/internal/transport"
)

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

// Enroll registers a host and returns its certificate. It needs a join token or an administrator token.
func (c *Client) Enroll(ctx context.Context, enrollment EnrollmentRequest) (Enrollment, error) {
	r := transport.NewWriteRequest(transport.BuildPath("enrollments"), enrollment, "")
	r.Header = http.Header{VersionMarksHeader: {"true"}}
	return transport.Call[Enrollment](ctx, c.sender, r)
}
