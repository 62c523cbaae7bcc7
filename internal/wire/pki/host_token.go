package pki

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
)

// A host token is "fabric-host-v1.TIME.SIGNATURE". The signature covers all before it, and TIME is in Unix seconds. Unlike a
// client certificate, a bearer token passes relays and load balancers.
const hostTokenPrefix = "fabric-host-v1."

// enrollmentFormat is that of the organizational unit of a certificate with Subject.EnrolledVersion.
const enrollmentFormat = "enrollment %d"

// HostTokenLifetime bounds the difference between the time of a host token and the clock of the replica that verifies it.
const HostTokenLifetime = time.Hour

// IsHostToken reports whether token has the prefix of a result of NewHostToken.
func IsHostToken(token string) bool { return strings.HasPrefix(token, hostTokenPrefix) }

// NewHostToken returns a bearer token that proves the node's identity to the API.
func (credentials *Credentials) NewHostToken(now time.Time) (string, error) {
	message := hostTokenPrefix + strconv.FormatInt(now.Unix(), 10)
	encoded, err := credentials.signMessage([]byte(message))
	return message + "." + base64.RawURLEncoding.EncodeToString(encoded), err
}

// VerifyHostToken returns the host that has signed a result of NewHostToken, with only its Identity and EnrolledVersion.
func (credentials *Credentials) VerifyHostToken(token string) (Subject, error) {
	timeText, signatureText, _ := strings.Cut(strings.TrimPrefix(token, hostTokenPrefix), ".")
	seconds, timeErr := strconv.ParseInt(timeText, 10, 64)
	encoded, signatureErr := base64.RawURLEncoding.DecodeString(signatureText)
	if timeErr != nil || signatureErr != nil || !IsHostToken(token) {
		return Subject{}, fmt.Errorf("malformed host token: expected %sTIME.SIGNATURE", hostTokenPrefix)
	}
	certificate, value, err := parseSignature(encoded)
	if err == nil {
		err = credentials.verifySignature(certificate, []byte(hostTokenPrefix+timeText), value)
	}
	if err != nil {
		return Subject{}, fmt.Errorf("verify host token: %w", err)
	}
	if now, signedTime := wallclock.Now(), time.Unix(seconds, 0); now.Sub(signedTime).Abs() > HostTokenLifetime {
		return Subject{}, fmt.Errorf("the host token was signed at %s, expected within %s of the replica's clock, %s",
			signedTime.UTC().Format(time.RFC3339), HostTokenLifetime, now.UTC().Format(time.RFC3339))
	}
	identity, err := parseIdentity(certificate)
	if err == nil && identity.Role != RoleHost {
		return Subject{}, fmt.Errorf("the host token's certificate has role %q, expected %q", identity.Role, RoleHost)
	}
	subject := Subject{Identity: identity}
	if units := certificate.Subject.OrganizationalUnit; err == nil && len(units) > 0 { // Releases up to 0.3.0 issued none.
		_, err = fmt.Sscanf(units[0], enrollmentFormat, &subject.EnrolledVersion)
	}
	return subject, err
}
