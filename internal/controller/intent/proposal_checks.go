package intent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The checks in this file precede the proposal. They are no results of Apply, so any release may change them. A transaction
// that they refuse is logged without its operations if its result must be stored, for its idempotency key or in its batch.

// NeedsHigherLevel reports whether Encode would refuse a transaction of c only because of featureLevel.
func (c *Command) NeedsHigherLevel(featureLevel int) bool {
	needsHigherLevel := func(operations []apitypes.Operation) bool {
		return featureLevel < MaxFeatureLevel && findRefusal(operations, func(operation *apitypes.Operation) *Error {
			return checkOperationLevel(operation, featureLevel)
		}) != nil
	}
	if c.Batch == nil {
		return needsHigherLevel(c.Operations)
	}
	return c.Batch.checkLevel(featureLevel) != nil ||
		slices.ContainsFunc(c.Batch.Transactions, func(t BatchTransaction) bool { return needsHigherLevel(t.Operations) })
}

func (b *Batch) checkLevel(featureLevel int) *Error {
	if b.Predecessor != 0 && featureLevel < Level4 {
		return newLevelError("predecessor", "the field predecessor", Level4, featureLevel)
	}
	return nil
}

func findRefusal(operations []apitypes.Operation, check func(*apitypes.Operation) *Error) *Error {
	for index := range operations {
		if refusal := check(&operations[index]); refusal != nil {
			refusal.OperationIndex = index
			return refusal
		}
	}
	return nil
}

// checkProposal returns the refusal of a transaction, or nil. The feature level comes first, however invalid the transaction
// is otherwise, because a replica of the previous release cannot decode what its level lacks.
func checkProposal(actor Actor, operations []apitypes.Operation, featureLevel int) *Error {
	refusal := findRefusal(operations, func(operation *apitypes.Operation) *Error { return checkOperationLevel(operation, featureLevel) })
	if refusal != nil {
		return refusal
	}
	return findRefusal(operations, func(operation *apitypes.Operation) *Error {
		if operation.Type == apitypes.OperationFeatureLevelSet && actor.Role == apitypes.RoleAdministrator {
			return checkRaise(operation, len(operations), featureLevel)
		}
		// Apply rejects an operation with the wrong role or fields.
		descriptor := getDescriptor(operation)
		if descriptor.validate == nil || descriptor.checkUse(actor, operation, featureLevel) != nil {
			return nil
		}
		return descriptor.validate(operation)
	})
}

func checkOperationLevel(operation *apitypes.Operation, featureLevel int) *Error {
	if featureLevel >= MaxFeatureLevel {
		return nil
	}
	if level := getDescriptor(operation).level; level > featureLevel {
		return newLevelError("type", operation.Type, level, featureLevel)
	}
	for _, field := range fieldDescriptors {
		if field.level > featureLevel && field.isPresent(operation) {
			return newLevelError(field.path, "the field "+field.path, field.level, featureLevel)
		}
	}
	return nil
}

func newLevelError(field, feature string, requiredLevel, featureLevel int) *Error {
	return syntax.NewError(CodeStateConflict, field,
		"%s requires feature level %d, but the cluster has feature level %d: an administrator raises it after upgrading every node",
		feature, requiredLevel, featureLevel)
}

// buildProposal returns the command to log in place of c, or the refusal of a transaction whose result is not stored.
func (c *Command) buildProposal(featureLevel int) (*Command, error) {
	if c.Batch != nil {
		if refusal := c.Batch.checkLevel(featureLevel); refusal != nil {
			return nil, refusal
		}
		proposal := *c
		proposal.Batch = c.Batch.buildProposal(c.Actor, featureLevel)
		return &proposal, nil
	}
	refusal := checkProposal(c.Actor, c.Operations, featureLevel)
	switch {
	case refusal == nil || c.refusal != nil:
		return c, nil
	case c.IdempotencyKey == "":
		return nil, refusal
	default:
		proposal := *c
		return &proposal, proposal.SetRefusal(refusal)
	}
}

func (b *Batch) buildProposal(actor Actor, featureLevel int) *Batch {
	proposal := *b
	proposal.Transactions = slices.Clone(b.Transactions)
	for index := range proposal.Transactions {
		if refusal := checkProposal(actor, b.Transactions[index].Operations, featureLevel); refusal != nil {
			proposal.Transactions[index] = BatchTransaction{Refusal: refusal}
		}
	}
	if featureLevel >= Level4 && actor.IsTenant() {
		proposal.MaxCost = maxCountedBatchCost
	}
	return &proposal
}

// The validate functions of operations. They leave a malformed value to Apply, which must parse it anyway.

func validateNetworkInput(field string, network *apitypes.Network) *Error {
	servers, _ := syntax.ParseAddresses("", network.DNSServers, syntax.MaxDNSServerCount)
	return validateServerAddresses(field+".dns_servers", servers...)
}

func validateNewNetwork(field string, network *apitypes.Network) *Error {
	cidr, _ := syntax.ParseCIDR("", network.CIDR)
	return cmp.Or(validateNetworkInput(field, network), validateNetworkCIDR(field+".cidr", cidr))
}

func validateNetworkCreation(operation *apitypes.Operation) *Error {
	return validateNewNetwork("network", operation.Network)
}

func validateNetworkUpdate(operation *apitypes.Operation) *Error {
	if operation.UpdateFields != nil && !slices.Contains(operation.UpdateFields, "dns_servers") {
		return nil
	}
	return validateNetworkInput("network", operation.Network)
}

func validateTenantCreation(operation *apitypes.Operation) *Error {
	for index := range operation.Networks {
		if err := validateNewNetwork(fmt.Sprintf("networks[%d]", index), &operation.Networks[index]); err != nil {
			return err
		}
	}
	return nil
}

func validateMACText(field, text string) *Error {
	if text == "" {
		return nil
	}
	mac, _ := syntax.ScanMAC(text)
	return validatePortMAC(field, mac)
}

func validatePortCreation(operation *apitypes.Operation) *Error {
	return validateMACText("port.mac", operation.Port.MAC)
}

func validatePortUpdate(operation *apitypes.Operation) *Error {
	return validateMACText("mac", operation.MAC)
}

func validateRule(operation *apitypes.Operation) *Error {
	refusal := validatePortBounds(operation)
	if refusal == nil {
		return nil
	}
	_, parseError := parseRule(operation.Rule, MaxFeatureLevel) // It may have a more specific cause.
	return cmp.Or(parseError, refusal)
}

// RFC 3339 can express only these times in UTC.
var (
	minExpiryTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxExpiryTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
)

func clampExpiryTime(expiryTime time.Time) time.Time {
	switch {
	case expiryTime.Before(minExpiryTime):
		return minExpiryTime
	case expiryTime.After(maxExpiryTime):
		return maxExpiryTime
	default:
		return expiryTime
	}
}

// validateTokenExpiry refuses a token whose expiry the token list cannot show.
func validateTokenExpiry(operation *apitypes.Operation) *Error {
	if expiry := operation.Token.ExpiresAt; !expiry.Equal(clampExpiryTime(expiry)) {
		return syntax.NewInvalidError("token.expires_at", expiry.Format(time.RFC3339), "a time in the years 0 to 9999 in UTC")
	}
	return nil
}
