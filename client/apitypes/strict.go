package apitypes

import (
	"cmp"
	"errors"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrEmptyMatchField means that a match field of a rule is "" or 0. A Rule cannot distinguish that from an
// absent field, so an unset variable in a script would otherwise make the rule match everything. The same holds
// for the fields that restrict a token.
var ErrEmptyMatchField = errors.New("empty value: omit the field to match everything")

// StrictDecoding holds the options with which the API decodes requests. Beyond the defaults of package json,
// they reject unknown fields, and empty values that would widen access.
var StrictDecoding = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
	json.UnmarshalFromFunc(decodeOperation), json.UnmarshalFromFunc(decodeRule), json.UnmarshalFromFunc(decodeToken),
)))

func decodeOperation(decoder *jsontext.Decoder, operation *Operation) error {
	type otherFields Operation
	var fields struct {
		otherFields
		RemoteNetworkName *string `json:"remote_network_name"`
	}
	if err := json.UnmarshalDecode(decoder, &fields); err != nil {
		return err
	}
	*operation = Operation(fields.otherFields)
	return setMatchField(decoder, "remote_network_name", fields.RemoteNetworkName, &operation.RemoteNetworkName)
}

func decodeToken(decoder *jsontext.Decoder, token *Token) error {
	type otherFields Token
	var fields struct {
		otherFields
		Host      *string    `json:"host"`
		ExpiresAt *time.Time `json:"expires_at"`
	}
	if err := json.UnmarshalDecode(decoder, &fields); err != nil {
		return err
	}
	*token = Token(fields.otherFields)
	token.Host, token.ExpiresAt = *cmp.Or(fields.Host, new("")), *cmp.Or(fields.ExpiresAt, new(time.Time))
	switch {
	case fields.Host != nil && token.Host == "" && token.Role == RoleJoin:
		return newFieldError(decoder, "host", ErrEmptyMatchField)
	case fields.ExpiresAt != nil && token.ExpiresAt.IsZero():
		return newFieldError(decoder, "expires_at", ErrEmptyMatchField)
	}
	return nil
}

func newFieldError(decoder *jsontext.Decoder, name string, cause error) error {
	return &json.SemanticError{JSONPointer: decoder.StackPointer().AppendToken(name), Err: cause}
}

func decodeRule(decoder *jsontext.Decoder, rule *Rule) error {
	type otherFields Rule
	var fields struct {
		otherFields
		TargetGroup   *string `json:"target_group"`
		RemoteCIDR    *string `json:"remote_cidr"`
		RemoteGroup   *string `json:"remote_group"`
		RemoteNetwork *uint64 `json:"remote_network"`
		Protocol      *string `json:"protocol"`
		AddressFamily *string `json:"address_family"`
	}
	if err := json.UnmarshalDecode(decoder, &fields); err != nil {
		return err
	}
	*rule = Rule(fields.otherFields)
	return cmp.Or(
		setMatchField(decoder, "target_group", fields.TargetGroup, &rule.TargetGroup),
		setMatchField(decoder, "remote_cidr", fields.RemoteCIDR, &rule.RemoteCIDR),
		setMatchField(decoder, "remote_group", fields.RemoteGroup, &rule.RemoteGroup),
		setMatchField(decoder, "remote_network", fields.RemoteNetwork, &rule.RemoteNetwork),
		setMatchField(decoder, "protocol", fields.Protocol, &rule.Protocol),
		setMatchField(decoder, "address_family", fields.AddressFamily, &rule.AddressFamily),
	)
}

func setMatchField[Value comparable](decoder *jsontext.Decoder, name string, source, destination *Value) error {
	if source == nil {
		return nil
	}
	var zero Value
	if *source == zero {
		return newFieldError(decoder, name, ErrEmptyMatchField)
	}
	*destination = *source
	return nil
}
