package intent

import (
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The fields that configure DNS and DHCP. Ports may share a DNS name, so no index of the names exists here.

var fieldDNSName = defineField("dns_name", Level4, func(o *apitypes.Operation) bool { return o.DNSName != nil })

func init() {
	defineNestedField("port.dns_name", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.DNSName != "" })
	defineNetworkField("dns_domain", func(network apitypes.Network) bool { return network.DNSDomain != "" })
	defineNetworkField("default_route", func(network apitypes.Network) bool { return network.DefaultRoute != nil })
}

// defineNetworkField defines a Level4 field of apitypes.Network wherever an operation has that type.
func defineNetworkField(name string, isPresent func(apitypes.Network) bool) {
	defineNestedField("network."+name, Level4, func(o *apitypes.Operation) bool {
		return o.Network != nil && (isPresent(*o.Network) || slices.Contains(o.UpdateFields, name))
	})
	defineNestedField("networks."+name, Level4, func(o *apitypes.Operation) bool { return slices.ContainsFunc(o.Networks, isPresent) })
}

// assignDNSName does nothing if text is nil.
func (t *transaction) assignDNSName(field string, port *Port, text *string) (err *Error) {
	if text != nil && t.HasLevel(Level4) {
		port.DNSName, err = syntax.ParseDNSName(field, *text)
	}
	return err
}

// clonePointer keeps a record from sharing a value with a request or a response.
func clonePointer[T any](pointer *T) *T {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}
