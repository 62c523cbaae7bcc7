package provider_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// Step 0 sets every field, step 1 changes it, and step 2 omits it.
const everyFieldConfiguration = `
variable "step" { type = number }
resource "fabric_network" "main" {
	name = "main"
	cidr = "10.0.0.0/24"
	mtu = [1300, 1200, null][var.step]
	dns_servers = [["192.0.2.2", "192.0.2.1"], ["192.0.2.1", "192.0.2.2"], []][var.step]
	dns_domain = ["a.example", "b.example", null][var.step]
	default_route = [false, true, null][var.step]
}
resource "fabric_network" "peer" {
	name = "peer"
	cidr = "10.1.0.0/24"
}
resource "fabric_peering" "p" {
	network_id = fabric_network.main.id
	peer_network_id = fabric_network.peer.id
}
resource "fabric_port" "p" {
	name = "p"
	network_id = fabric_network.main.id
	host = ["host-1", "host-2", null][var.step]
	granted_hosts = [["host-1"], ["host-1", "host-2"], []][var.step]
	mac = ["06:00:00:00:00:01", "06:00:00:00:00:02", null][var.step]
	ip = ["10.0.0.11", "10.0.0.12", null][var.step]
	additional_ips = [["10.0.0.12"], ["10.0.0.11"], null][var.step]
	groups = [["a"], ["b"], null][var.step]
	disabled = [true, false, null][var.step]
	dns_name = ["a", "b", null][var.step]
	labels = [{ a = "1" }, { a = "" }, null][var.step]
	limits = {
		bits_per_second = [10000000000000, 2, null][var.step]
		packets_per_second = [1, 2, null][var.step]
		new_connections_per_second = [1, 2, null][var.step]
		concurrent_connections = [1, 2, null][var.step]
	}
}
resource "fabric_rules" "main" {
	network_id = fabric_network.main.id
	rules = {
		a = {
			direction = ["ingress", "egress", "egress"][var.step], priority = 1 + var.step, action = ["allow", "deny", "deny"][var.step]
			target_group = ["a", "b", null][var.step], remote_cidr = ["10.0.0.0/8", "10.0.0.0/9", null][var.step]
			protocol = ["tcp", "udp", null][var.step], port_min = [1, 2, null][var.step], port_max = [3, 4, null][var.step], log = var.step == 0
		}
		b = {
			direction = "ingress", priority = 9, action = "allow", protocol = "icmp"
			icmp_type = [3, 0, null][var.step], icmp_code = [1, 0, null][var.step], remote_group = ["a", "b", null][var.step]
			remote_network_id = [fabric_network.peer.id, fabric_network.main.id, null][var.step]
		}
	}
}
resource "fabric_virtual_ip" "v" {
	name = "v"
	network_id = fabric_network.main.id
	ip = ["10.0.0.21", "10.0.0.22", null][var.step]
	port_ids = var.step == 0 ? [fabric_port.p.id] : []
}
resource "fabric_route" "r" {
	count = 3
	name = "r${count.index}"
	network_id = fabric_network.main.id
	destination_cidr = "192.168.${count.index}.0/${24 + var.step}"
	next_hop = [{ port_id = fabric_port.p.id }, { virtual_ip_id = fabric_virtual_ip.v.id }, { blackhole = true }][(count.index + var.step) % 3]
}
resource "fabric_public_ip" "a" {
	name = "a"
	pool = "public"
	address = "203.0.113.7"
	target = [{ port_id = fabric_port.p.id }, { network_id = fabric_network.peer.id }, null][var.step]
}
resource "fabric_public_ip" "b" {
	name = "b"
	target = [{ virtual_ip_id = fabric_virtual_ip.v.id }, { network_id = fabric_network.main.id }, null][var.step]
}
resource "fabric_public_ip" "c" {
	name = "c"
	target = var.step == 0 ? { network_id = fabric_network.peer.id } : null
}
`

// constantFields cannot be updated, or have one valid value.
var constantFields = []string{
	"networks.name", "networks.cidr", "ports.name", "ports.network", "rules.name", "rules.network", "rules.address_family",
	"peerings.a", "peerings.b", "peerings.state", "virtual_ips.name", "virtual_ips.network", "routes.name", "routes.network",
	"public_ips.name", "public_ips.pool", "public_ips.address",
}

// listWritableFields returns the JSON paths of the fields that a request can set.
func listWritableFields(structType reflect.Type, prefix string) (paths []string) {
	for field := range structType.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fieldType := field.Type
		for fieldType.Kind() == reflect.Pointer || fieldType.Kind() == reflect.Slice {
			fieldType = fieldType.Elem()
		}
		switch {
		case field.Tag.Get("readOnly") == "true" || structType == reflect.TypeFor[client.Policy]() && field.Type.Kind() != reflect.Slice:
		case fieldType.Kind() == reflect.Struct:
			paths = append(paths, listWritableFields(fieldType, prefix+name+".")...)
		default:
			paths = append(paths, prefix+name)
		}
	}
	return paths
}

// selectValues returns the value at a path of listWritableFields in each resource, or nil where it is absent.
func selectValues(policy map[string]any, path string) (values []any) {
	names := strings.Split(path, ".")
	for _, value := range policy[names[0]].([]any) {
		for _, name := range names[1:] {
			members, _ := value.(map[string]any)
			value = members[name]
		}
		values = append(values, value)
	}
	return values
}

// A new kind or field of the API fails here until the provider creates and updates it, and everyFieldConfiguration shows that.
// An empty plan after each step proves that the controller has the configured values.
func TestEveryFieldOfTheAPIIsCreatedUpdatedAndCleared(t *testing.T) {
	c := newCluster(t)
	c.enrollHost(1)()
	c.enrollHost(2)()
	w := c.newWorkspace(client.RoleOrchestrator, "shop", everyFieldConfiguration)
	var policies []map[string]any
	for step := range 3 {
		require.Contains(t, w.apply(fmt.Sprint("-var=step=", step)), " 0 destroyed")
		policies = append(policies, convertJSON[map[string]any](t, c.readPolicy()))
	}
	for _, path := range append(listWritableFields(reflect.TypeFor[client.Policy](), ""), "ports.granted_hosts") {
		created := selectValues(policies[0], path)
		if path != "rules.address_family" { // The API omits its only value.
			assert.True(t, slices.ContainsFunc(created, func(value any) bool { return value != nil }), "the provider does not create %s", path)
		}
		if !slices.Contains(constantFields, path) {
			assert.NotEqual(t, created, selectValues(policies[1], path), "the provider does not update %s", path)
		}
	}
}

func TestManualListsEveryAttribute(t *testing.T) {
	var document struct {
		Providers map[string]struct {
			Resources map[string]struct {
				Block struct {
					Attributes map[string]struct {
						Nested struct{ Attributes map[string]any } `json:"nested_type"`
					}
				}
			} `json:"resource_schemas"`
		} `json:"provider_schemas"`
	}
	w := newCluster(t).newWorkspace(client.RoleTenant, "shop", "")
	require.NoError(t, json.Unmarshal([]byte(w.run("providers", "schema", "-json")), &document))
	manual, resources := readManual(t), document.Providers["norvale.example/norvale/fabric"].Resources
	require.NotEmpty(t, resources)
	for resourceName, resource := range resources {
		_, row, _ := strings.Cut(manual, "\n| `"+resourceName+"` |")
		row, _, _ = strings.Cut(row, "\n")
		for name := range resource.Block.Attributes {
			assert.Contains(t, row+"`id`", "`"+name+"`", resourceName)
		}
		for name := range resource.Block.Attributes["rules"].Nested.Attributes {
			assert.Contains(t, manual, "`"+name+"`")
		}
	}
}
