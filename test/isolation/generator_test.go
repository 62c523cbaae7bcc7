package isolation

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// A route is an operation of the OpenAPI document, so a new route is tested without a change here.
type route struct {
	ID         string `json:"operationId"`
	Parameters []struct {
		Name string `json:"name"`
		In   string `json:"in"`
	} `json:"parameters"`
	Security     []map[string][]string `json:"security"`
	method, path string
}

func (r route) allowsRole(role string) bool {
	return slices.ContainsFunc(r.Security, func(roles map[string][]string) bool { return roles["token"][0] == role })
}

// A request may contain variables such as $own_version, for which each cluster has its own value.
type request struct {
	route        route
	target, body string
}

// A provision holds the administrator's transactions before a request, as lists of operations without the brackets.
type provision struct {
	// visible concerns subject. The shared cluster commits hidden in the same transaction, and unrelated after it.
	visible, hidden, unrelated string
}

// values holds the choices for each {placeholder} of a path or a template, and for each query parameter.
var values = map[string][]string{
	"tenant":  {subject, subject, subject, subject, subject, subject, stranger, partner},
	"name":    {"a", "b", "c"},
	"network": {"a", "b", "c"},
	"host":    {"host-0000", "host-0002"},
	"replica": {"replica-0"},
	"version": {"$own_version", "$own_version", "$foreign_version"},
	"after":   {"0", "a", "$own_version", "$foreign_version"},
	"before":  {"$own_version", "$foreign_version", "999999999"},
	"cursor":  {"$foreign_id.$own_version"},
	"session": {"$own_session", "$own_session", "$foreign_session"},
	"limit":   {"1", "2", "1000"},
	"wait":    {"1m"},
	"dry_run": {"true", "false"},
	"local":   {"true"},
	"stale":   {"true"},
	"force":   {"true"},

	"query":    {"a", "b", "e", "hidden", stranger, "host-0", "other", "owner", "02:00:00:00:00:01", "10.0.0.2", "10.9.0.2", "198.51.100.0", "203.0.113.1"},
	"interval": {"minute", "day", "week"},

	"peer":         {subject + "/b", stranger + "/a", stranger + "/b", partner + "/a", partner + "/hidden"},
	"cidr":         {"10.0.0.0/24", "10.0.1.0/24", "10.0.2.0/24"},
	"ip":           {"10.0.0.2", "10.0.0.3", "10.0.0.9", "10.0.1.2", "10.9.0.2", "10.9.0.3", "10.8.0.2", "198.51.100.0"},
	"mac":          {"02:00:00:00:00:01", "02:00:00:00:00:02"},
	"action":       {"allow", "deny"},
	"direction":    {"ingress", "egress"},
	"precondition": {"", "", "", `,"expected_id":$foreign_id`, `,"expected_version":$foreign_version`, `,"expected_version":$own_version`},
	"remote":       {"", `,"remote_group":"g"`, `,"remote_network":$foreign_id`, `,"remote_cidr":"10.0.0.0/8"`},
	"peering":      {"peering_request", "peering_request", "peering_create", "peering_accept", "peering_delete"},
	"deletion":     {"rule_delete", "port_delete", "network_delete", "route_delete", "virtual_ip_delete", "public_ip_detach", "public_ip_delete"},
	"restricted":   {"port_suspend", "port_resume", "migration_offer", "migration_withdraw"},
	"suspension":   {"suspend", "resume", "resume"},
	"prefix":       {"0.0.0.0/0", "10.8.0.0/15", "10.0.0.0/24"},
	"hop":          {"port", "virtual_ip"},
	"placement":    {"$host_0", "$host_1", "$host_2"},
}

var (
	subjectOperations = []string{
		`{"type":"tenant_check","tenant":"{tenant}"{precondition}}`,
		`{"type":"tenant_create","tenant":"{tenant}"}`,
		`{"type":"network_create","tenant":"{tenant}","network":{"name":"{name}","cidr":"{cidr}"}}`,
		`{"type":"network_update","tenant":"{tenant}","network":{"name":"{name}","mtu":1300}{precondition}}`,
		`{"type":"port_create","tenant":"{tenant}","port":{"name":"{name}","network":"{network}","groups":["g"]}}`,
		`{"type":"port_create","tenant":"{tenant}","port":{"name":"{name}","network":"a","host":"{host}"}}`,
		`{"type":"port_update","tenant":"{tenant}","name":"{name}","ip":"{ip}","mac":"{mac}"{precondition}}`,
		`{"type":"port_regroup","tenant":"{tenant}","name":"{name}","groups":["{name}"]}`,
		`{"type":"port_move","tenant":"{tenant}","name":"{name}","host":"{host}"}`,
		`{"type":"{deletion}","tenant":"{tenant}","name":"{name}"{precondition}}`,
		`{"type":"rule_put","tenant":"{tenant}","rule":` + rulePrefix + `{remote}}{precondition}}`,
		`{"type":"rule_put","tenant":"{tenant}","rule":` + rulePrefix + `},"remote_network_name":"{peer}"}`,
		`{"type":"{peering}","tenant":"acme","a":"acme/{network}","b":"{peer}"{precondition}}`,
		`{"type":"{peering}","tenant":"acme","a":"acme/a","b":"{peer}"}`,
		`{"type":"virtual_ip_put","tenant":"{tenant}","virtual_ip":{"name":"{name}","network":"a","ports":["{name}"]}{precondition}}`,
		`{"type":"route_put","tenant":"{tenant}","route":{"name":"{name}","network":"a","destination_cidr":"{prefix}","next_hop":{"{hop}":"{name}"}}}`,
		`{"type":"public_ip_attach","tenant":"{tenant}","name":"{name}","target":{"port":"{name}"}{precondition}}`,
		`{"type":"public_ip_attach","tenant":"{tenant}","name":"{name}","target":{"network":"{network}"}}`,
		`{"type":"token_delete","name":"{name}"}`,
		`{"type":"port_update","tenant":"{tenant}","name":"{name}","labels":{"owner":"{name}"},"dns_name":"{name}"}`,
		`{"type":"port_grant","tenant":"{tenant}","name":"{name}","hosts":["{host}"]}`,
		`{"type":"{restricted}","tenant":"{tenant}","name":"{name}"}`,
		`{"type":"tenant_{suspension}","tenant":"{tenant}"}`,
		`{"type":"host_drain","name":"{host}"}`,
	}
	visibleOperations = []string{
		`{"type":"port_move","tenant":"acme","name":"{name}","host":"{placement}"}`,
		`{"type":"port_create","tenant":"acme","port":{"name":"{name}","network":"a","host":"{placement}"}}`,
		`{"type":"port_update","tenant":"acme","name":"{name}","limits":{"packets_per_second":1000}}`,
		`{"type":"port_grant","tenant":"acme","name":"{name}","hosts":["{placement}"]}`,
		`{"type":"migration_offer","tenant":"acme","name":"{name}"}`,
		`{"type":"port_{suspension}","tenant":"acme","name":"{name}"}`,
		`{"type":"tenant_{suspension}","tenant":"acme"}`,
	}
	hiddenOperations = []string{
		`{"type":"port_move","tenant":"stranger","name":"a","host":"{placement}"}`,
		`{"type":"port_move","tenant":"partner","name":"hidden","host":"{placement}"}`,
		`{"type":"port_regroup","tenant":"partner","name":"hidden","groups":["g"]}`,
		`{"type":"port_update","tenant":"stranger","name":"a","mac":"{mac}"}`,
		`{"type":"port_update","tenant":"partner","name":"hidden","labels":{"owner":"a"},"dns_name":"a"}`,
		`{"type":"port_update","tenant":"stranger","name":"a","labels":{"owner":"a"},"dns_name":"a"}`,
		`{"type":"port_grant","tenant":"stranger","name":"a","hosts":["{placement}"]}`,
		`{"type":"tenant_{suspension}","tenant":"stranger"}`,
		`{"type":"tenant_delete","tenant":"stranger"},` + strangerCreation,
	}
)

const rulePrefix = `{"name":"{name}","network":"{network}","direction":"{direction}","priority":5,"action":"{action}"`

// paddingCounts brings a transaction near the number of operations that a history entry lists.
var paddingCounts = []int{997, 998, 999, 1000}

var placeholderPattern = regexp.MustCompile(`\{\w+\}`)

type generator struct {
	random *rand.Rand
	// routes repeats each route according to its weight.
	routes     []route
	batchCount int
}

func newGenerator(seed uint64, routes []route) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0))}
	for _, r := range routes {
		weight := 1
		if r.allowsRole(client.RoleTenant) {
			weight = max(4, map[string]int{
				"commit_transaction": 70, "commit_batch": 15, "trace_packet": 20, "list_history": 20,
				"search": 20, "get_policy": 15, "get_version": 15, "get_port_status": 10,
			}[r.ID])
		}
		g.routes = append(g.routes, slices.Repeat([]route{r}, weight)...)
	}
	return g
}

func selectElement[Element any](g *generator, elements []Element) Element {
	return elements[g.random.IntN(len(elements))]
}

func (g *generator) selectValue(name string) string {
	if values[name] == nil {
		panic(fmt.Sprintf("the map values has no choices for %q", name))
	}
	return selectElement(g, values[name])
}

func (g *generator) expandTemplate(templates ...string) string {
	return placeholderPattern.ReplaceAllStringFunc(selectElement(g, templates), func(placeholder string) string {
		return g.selectValue(strings.Trim(placeholder, "{}"))
	})
}

func (g *generator) generatePadding(tenant string) string {
	if g.random.IntN(10) > 0 {
		return ""
	}
	return strings.Repeat(`,{"type":"tenant_check","tenant":"`+tenant+`"}`, selectElement(g, paddingCounts))
}

func (g *generator) generateProvision() (p provision) {
	if g.random.IntN(8) == 0 {
		p.visible = g.expandTemplate(visibleOperations...)
		p.hidden = g.expandTemplate(hiddenOperations...) + g.generatePadding(stranger)
	}
	if g.random.IntN(4) == 0 {
		p.unrelated = g.expandTemplate(hiddenOperations...)
	}
	return p
}

func (g *generator) generateTransaction() string {
	return `{"operations":[` + g.expandTemplate(subjectOperations...) + g.generatePadding(subject) + "]}"
}

func (g *generator) generateRequest() request {
	r := request{route: selectElement(g, g.routes)}
	query := url.Values{}
	for _, parameter := range r.route.Parameters {
		if parameter.In == "query" && (g.random.IntN(4) == 0 || parameter.Name == "query") {
			query.Set(parameter.Name, g.selectValue(parameter.Name))
		}
	}
	r.target = g.expandTemplate(r.route.path) + "?" + strings.ReplaceAll(query.Encode(), "%24", "$")
	switch r.route.ID {
	case "commit_transaction":
		r.body = g.generateTransaction()
	case "commit_batch":
		g.batchCount++
		r.body = fmt.Sprintf(`{"session":"%s","sequence":%d,"transactions":[%s,%s]}`,
			g.selectValue("session"), g.batchCount, g.generateTransaction(), g.generateTransaction())
	case "stream_enforcement":
		r.body = g.expandTemplate(`{"versions":[{version}]}`)
	case "trace_packet":
		r.body = g.expandTemplate(`{"port":"{name}","destination_ip":"{ip}","protocol":"icmp"}`)
	}
	return r
}
