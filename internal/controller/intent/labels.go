package intent

import (
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

var fieldLabels = defineField("labels", Level4, func(o *apitypes.Operation) bool { return o.Labels != nil })

func init() {
	defineNestedField("port.labels", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && len(o.Port.Labels) > 0 })
}

// assignLabels replaces the labels of port unless labels is nil.
func assignLabels(field string, port *Port, labels map[string]string) (err *Error) {
	if labels != nil {
		port.Labels, err = syntax.ParseLabels(field, labels)
	}
	return err
}

// formatLabels is the inverse of syntax.ParseLabels. It returns nil for no labels.
func formatLabels(labels []string) map[string]string {
	if len(labels) == 0 {
		return nil
	}
	values := make(map[string]string, len(labels))
	for _, label := range labels {
		key, value, _ := strings.Cut(label, "=")
		values[key] = value
	}
	return values
}
