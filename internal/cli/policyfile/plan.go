package policyfile

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// Values of Change.Action.
const (
	ActionCreate = "create"
	ActionUpdate = "update"
	ActionDelete = "delete"
)

// A Change is one resource that differs between the files and the controller.
type Change struct {
	Action string        `json:"action"`
	Kind   string        `json:"kind"`
	Tenant string        `json:"tenant"`
	Name   string        `json:"name,omitempty"`
	Fields []FieldChange `json:"fields,omitempty"`
}

// A Plan is one transaction that applies policies. Each operation has a precondition on the resource that
// the plan was computed from, so the transaction fails if it would overwrite a concurrent change.
type Plan struct {
	Changes []Change
	// Operations has only preconditions if there are no Changes but an expected_version is stale.
	Operations []client.Operation
	// Warnings describes what the files state to no effect. Each starts with a file and a line.
	Warnings []string
	// LatestVersion is the version of the last change of any of the tenants.
	LatestVersion uint64
	// TenantIDs has the id of each tenant that existed, by name.
	TenantIDs map[string]uint64
	sources   []source // Parallel to Operations. An operation that pruning needs has the zero source.
}

// findRejection returns nil unless err is the controller's rejection of one of p.Operations.
func (p *Plan) findRejection(err error) *client.Problem {
	problem, ok := errors.AsType[*client.Problem](err)
	if !ok || problem.OperationIndex == nil || uint(*problem.OperationIndex) >= uint(len(p.sources)) {
		return nil
	}
	return problem
}

// IsOutdated reports whether err means that a pruned tenant has changed in any way since the plan was built.
func (p *Plan) IsOutdated(err error) bool {
	problem := p.findRejection(err)
	return problem != nil && problem.Field == "expected_version" && p.sources[*problem.OperationIndex].file == "" &&
		isTenantCheck(p.Operations[*problem.OperationIndex])
}

func isTenantCheck(operation client.Operation) bool {
	return operation.Type == client.OperationTenantCheck
}

// HasSameEffect reports whether both plans make the same changes to the same versions of their resources.
func (p *Plan) HasSameEffect(other *Plan) bool {
	return reflect.DeepEqual(p.Changes, other.Changes) && slices.EqualFunc(p.Operations, other.Operations, func(a, b client.Operation) bool {
		if isTenantCheck(a) {
			a.ExpectedVersion = b.ExpectedVersion
		}
		return reflect.DeepEqual(a, b)
	})
}

// LocateError prefixes the controller's rejection of p.Operations with the file, line and field that caused it.
func (p *Plan) LocateError(err error) error {
	problem := p.findRejection(err)
	if problem == nil {
		return err
	}
	operation, origin := p.Operations[*problem.OperationIndex], p.sources[*problem.OperationIndex]
	fieldName := origin.translateFieldPath(problem.Field)
	if fieldName == "expected_version" && origin.findField(fieldName) != nil {
		err = fmt.Errorf("%w; review the other change with diff, then update the field or use --force", err)
	} else if strings.HasPrefix(fieldName, "expected_") {
		fieldName, err = "", fmt.Errorf("modified concurrently, apply again: %w", err)
	} else if operation.Type == client.OperationPeeringRequest && problem.Code == "already_exists" {
		fieldName, err = "", fmt.Errorf("modified concurrently, apply again: with the other side's request or acceptance, %w", err)
	}
	if origin.file == "" {
		return fmt.Errorf("prune tenant %q: %w", operation.Tenant, err)
	}
	return origin.newError(fieldName, "%w", err)
}

// translateFieldPath returns the field of the file for a path of the API, such as port.limits.bits_per_second.
func (s *source) translateFieldPath(path string) (fieldName string) {
	for fieldName = range strings.SplitSeq(strings.Replace(path, "remote_network_name", "remote_network", 1), ".") {
		if s.findField(fieldName) != nil {
			break
		}
	}
	return fieldName
}

// A FieldChange is one field of a Change. Old or New is empty if the field is absent.
type FieldChange struct {
	Field string `json:"field"`
	Old   string `json:"old,omitempty"`
	New   string `json:"new,omitempty"`
}

// compareFields lists the differences between two normalized resources.
func compareFields[Resource any](current, desired *Resource) (changes []FieldChange) {
	currentValue, desiredValue := reflect.ValueOf(current).Elem(), reflect.ValueOf(desired).Elem()
	for _, known := range schemas[currentValue.Type()] {
		if known.isReadOnly {
			continue
		}
		oldText, newText := formatField(currentValue.FieldByIndex(known.index)), formatField(desiredValue.FieldByIndex(known.index))
		if oldText != newText {
			changes = append(changes, FieldChange{known.name, oldText, newText})
		}
	}
	return changes
}
