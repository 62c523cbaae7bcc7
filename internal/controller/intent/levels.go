package intent

import (
	"cmp"
	"fmt"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The feature levels. Replicas of two releases apply one log during an upgrade, and a log entry replays with
// the result that it first had. So Apply changes its results, and a replica its stored formats, only once
// the committed level includes the change.
const (
	Level1 = 1
	Level2 = 2
	Level3 = 3
	// MaxFeatureLevel is the highest feature level that this release implements.
	MaxFeatureLevel = Level3
)

// HasLevel reports whether the committed feature level is at least level.
func (s *State) HasLevel(level int) bool { return s.FeatureLevel() >= level }

// CheckFeatureLevel returns an *Error if the command uses an operation or a field that the committed featureLevel
// does not include, however invalid it is otherwise: a replica of an earlier release cannot decode it.
func (c *Command) CheckFeatureLevel(featureLevel int) error {
	if featureLevel >= MaxFeatureLevel {
		return nil
	}
	if c.Observation != nil && featureLevel < Level2 {
		return newLevelError("", "an observation", Level2, featureLevel)
	}
	if c.Reservation != nil && featureLevel < Level2 {
		return newLevelError("", "a reservation", Level2, featureLevel)
	}
	for index := range c.Operations {
		operation := &c.Operations[index]
		err := checkOperationLevel(operation, featureLevel)
		if err == nil && operation.Type == apitypes.OperationFeatureLevelSet && c.Actor.Role == apitypes.RoleAdministrator {
			err = c.checkRaise(operation, featureLevel)
		}
		if err != nil {
			err.OperationIndex = index
			return err
		}
	}
	return nil
}

func checkOperationLevel(operation *apitypes.Operation, featureLevel int) *Error {
	if level := operationDescriptors[operation.Type].level; level > featureLevel {
		return newLevelError("type", operation.Type, level, featureLevel)
	}
	for _, field := range fieldDescriptors {
		if field.level > featureLevel && field.isPresent(operation) {
			return newLevelError(field.path, "the field "+field.path, field.level, featureLevel)
		}
	}
	return nil
}

// checkRaise refuses a raise that Apply might reject. Its log entry would stop the previous release although the
// level stayed.
func (c *Command) checkRaise(operation *apitypes.Operation, featureLevel int) *Error {
	if err := validateFeatureLevel(operation.FeatureLevel, featureLevel, MaxFeatureLevel); err != nil {
		return err
	}
	if operation.FeatureLevel > featureLevel && (len(c.Operations) > 1 || listPresentFields(operation) != fieldFeatureLevel) {
		return syntax.NewError(CodeInvalid, "feature_level", "a transaction that raises the feature level must have no other operation or field")
	}
	return nil
}

func validateFeatureLevel(level, minimum, maximum int) *Error {
	if level < minimum || level > maximum {
		return syntax.NewInvalidError("feature_level", level, fmt.Sprintf("%d to %d", minimum, maximum))
	}
	return nil
}

func (t *transaction) setFeatureLevel(operation *apitypes.Operation) *Error {
	// The range depends on the entry and not on this release, so that every release that decodes it has one result.
	maximum := max(t.FeatureLevel(), int(t.command.getFormatVersion(t.FeatureLevel())))
	if err := cmp.Or(
		validateFeatureLevel(operation.FeatureLevel, t.FeatureLevel(), maximum),
		t.command.checkRaise(operation, t.FeatureLevel()),
	); err != nil {
		return err
	}
	wasLevel1 := !t.HasLevel(Level2)
	if !t.HasLevel(Level3) && operation.FeatureLevel >= Level3 {
		t.metadata.Level1Tokens = t.listLevel1Tokens()
		t.markPortsWithTunnelMTUChanged()
	}
	t.metadata.FeatureLevel = operation.FeatureLevel
	if wasLevel1 {
		t.markPortsWithoutEntryChanged()
	}
	return nil
}

func newLevelError(field, feature string, requiredLevel, featureLevel int) *Error {
	return syntax.NewError(CodeStateConflict, field,
		"%s requires feature level %d, but the cluster has feature level %d: an administrator raises it after upgrading every node",
		feature, requiredLevel, featureLevel)
}

// getFormatVersion returns the command format that a replica proposes at featureLevel. A raise already has
// the new format, on which a replica of the previous release stops. That replica would reject a raise that
// it can decode, continue, and number the later versions differently.
func (c *Command) getFormatVersion(featureLevel int) uint64 {
	maxLevel := MaxFeatureLevel
	if c.loggedFormatVersion != 0 {
		// The release that logged the command rejected a higher level. An entry of format 1 may raise to Level2.
		maxLevel = max(Level2, int(c.loggedFormatVersion))
	}
	for index := 0; index < len(c.Operations) && featureLevel < maxLevel && c.Actor.Role == apitypes.RoleAdministrator; index++ {
		if operation := &c.Operations[index]; operation.Type == apitypes.OperationFeatureLevelSet && operation.FeatureLevel <= maxLevel {
			featureLevel = max(featureLevel, operation.FeatureLevel)
		}
	}
	return uint64(featureLevel)
}
