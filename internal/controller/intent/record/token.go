package record

import (
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Token is an API credential.
type Token struct {
	ID, Version uint64
	TenantID    uint64
	Name, Role  string
	HostName    string
	SecretHash  string
	ExpiresAt   time.Time
}

// IsPermanentAdministrator reports whether t is an administrator's token without an expiry.
func (t *Token) IsPermanentAdministrator() bool {
	return t.Role == apitypes.RoleAdministrator && t.ExpiresAt.IsZero()
}

// TokenCodec is the stored form of a Token.
var TokenCodec = newCodec(encodeToken, decodeToken)

func encodeToken(t *Token, _ *MessageBuffers) *storedpb.Token {
	message := &storedpb.Token{
		Id: t.ID, Version: t.Version, Name: t.Name, TenantId: t.TenantID, Role: t.Role, HostName: t.HostName, SecretHash: t.SecretHash,
	}
	if !t.ExpiresAt.IsZero() {
		message.ExpiresAt = &storedpb.Time{UnixSeconds: t.ExpiresAt.Unix(), Nanoseconds: uint32(t.ExpiresAt.Nanosecond())}
	}
	return message
}

func decodeToken(m *storedpb.Token) *Token {
	token := &Token{
		ID: m.Id, Version: m.Version, Name: m.Name, TenantID: m.TenantId, Role: m.Role, HostName: m.HostName, SecretHash: m.SecretHash,
	}
	if m.ExpiresAt != nil {
		token.ExpiresAt = time.Unix(m.ExpiresAt.UnixSeconds, int64(m.ExpiresAt.Nanoseconds)).UTC()
	}
	return token
}
