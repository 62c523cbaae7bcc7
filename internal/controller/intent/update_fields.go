package intent

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// networkOptions are the fields of a network that network_update changes.
type networkOptions struct {
	MTU          int      `json:"mtu"`
	DNSServers   []string `json:"dns_servers"`
	DNSDomain    string   `json:"dns_domain"`
	DefaultRoute *bool    `json:"default_route"`
}

// level3FieldCounts holds how many leading fields of each type update_fields can name at Level3.
var level3FieldCounts = map[reflect.Type]int{
	reflect.TypeFor[networkOptions](): 2, reflect.TypeFor[apitypes.PortLimits](): 4, reflect.TypeFor[apitypes.Quota](): record.Level3LimitCount,
}

// selectUpdatedFields returns current with the fields of input that the operation's update_fields names by their JSON
// names. Without update_fields it returns input.
func selectUpdatedFields[Value any](t *transaction, operation *apitypes.Operation, current Value, input *Value) (*Value, *Error) {
	if operation.UpdateFields == nil {
		return input, nil
	}
	if input == nil || len(operation.UpdateFields) == 0 {
		return nil, syntax.NewError(CodeInvalid, "update_fields", "update_fields needs at least one name, and the object that has those fields")
	}
	var names []string
	for field := range reflect.TypeFor[Value]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	if !t.HasLevel(Level4) {
		names = names[:level3FieldCounts[reflect.TypeFor[Value]()]]
	}
	for _, name := range operation.UpdateFields {
		index := slices.Index(names, name)
		if index < 0 {
			return nil, syntax.NewInvalidError("update_fields", name, "one of "+strings.Join(names, ", "))
		}
		reflect.ValueOf(&current).Elem().Field(index).Set(reflect.ValueOf(input).Elem().Field(index))
	}
	return &current, nil
}

// selectNetworkOptions is selectUpdatedFields for a network.
func (t *transaction) selectNetworkOptions(operation *apitypes.Operation, network *networkIndex) (*apitypes.Network, *Error) {
	input := *operation.Network
	current := networkOptions{int(network.MTU), collection.MapSlice(network.DNSServers, netip.Addr.String), network.DNSDomain, network.DefaultRoute}
	options, err := selectUpdatedFields(t, operation, current, &networkOptions{input.MTU, input.DNSServers, input.DNSDomain, input.DefaultRoute})
	if err != nil {
		return nil, err
	}
	input.MTU, input.DNSServers, input.DNSDomain, input.DefaultRoute = options.MTU, options.DNSServers, options.DNSDomain, options.DefaultRoute
	return &input, nil
}
