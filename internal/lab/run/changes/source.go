package changes

import (
	"fmt"
	"math/rand/v2"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	// A tenant of a changeSource grows to these sizes, which are the means of the reference fabric's tenants.
	sourcePortCount = 15
	sourceRuleCount = 15
	// meanTenantLifetime counts a tenant's changes until another replaces it.
	meanTenantLifetime = 1000
	sourceNetwork      = "main"
	sourceGroupCount   = 5
)

// A changeSource draws an endless sequence of valid changes in constant memory. The size of the resulting state is
// bounded, but no name is used twice, so whatever a daemon keeps of deleted resources shows as growth.
type changeSource struct {
	random    *rand.Rand
	hosts     []workload.Host
	prefix    string
	nameCount int
	tenants   []sourceTenant
}

// A sourceTenant lists its resources from the oldest to the newest. The zero value does not exist.
type sourceTenant struct {
	name         string
	ports, rules []string
}

func newChangeSource(w *workload.Workload, sessionIndex int) *changeSource {
	return &changeSource{
		random: rand.New(rand.NewPCG(uint64(w.Traffic.Seed), uint64(sessionIndex))), hosts: w.Topology.Hosts,
		prefix: fmt.Sprintf("unrecorded-%d-", sessionIndex), tenants: make([]sourceTenant, w.Traffic.UnrecordedChanges.TenantsPerSession),
	}
}

func (s *changeSource) drawChange() client.Operation {
	t := &s.tenants[s.random.IntN(len(s.tenants))]
	switch {
	case t.name == "":
		t.name = s.allocateName()
		networks := []client.Network{{Name: sourceNetwork, CIDR: "10.0.0.0/20"}}
		return client.Operation{Type: client.OperationTenantCreate, Tenant: t.name, Networks: networks}
	case s.random.IntN(meanTenantLifetime) == 0:
		return t.buildDeletion()
	case s.random.IntN(3) == 0:
		return s.drawRuleChange(t)
	}
	return s.drawPortChange(t)
}

func (s *changeSource) drawPortChange(t *sourceTenant) client.Operation {
	host, groups := s.hosts[s.random.IntN(len(s.hosts))].Name, []string{s.drawGroup()}
	if len(t.ports) < sourcePortCount {
		port := client.Port{Name: s.allocateName(), Network: sourceNetwork, Host: host, Groups: groups}
		t.ports = append(t.ports, port.Name)
		return client.Operation{Type: client.OperationPortCreate, Tenant: t.name, Port: &port}
	}
	operation := client.Operation{Tenant: t.name, Name: t.ports[s.random.IntN(len(t.ports))]}
	switch s.random.IntN(4) {
	case 0:
		operation.Type, operation.Host = client.OperationPortMove, host
	case 1:
		operation.Type, operation.Groups = client.OperationPortRegroup, groups
	default:
		operation.Type, operation.Name = client.OperationPortDelete, t.ports[0]
		t.ports = t.ports[1:]
	}
	return operation
}

func (s *changeSource) drawRuleChange(t *sourceTenant) client.Operation {
	if len(t.rules) == sourceRuleCount {
		oldest := t.rules[0]
		t.rules = t.rules[1:]
		return client.Operation{Type: client.OperationRuleDelete, Tenant: t.name, Name: oldest}
	}
	port := 1 + s.random.IntN(30_000)
	rule := client.Rule{
		Name: s.allocateName(), Network: sourceNetwork, Direction: client.DirectionIngress, Priority: 1 + s.random.IntN(300),
		Action: client.ActionAllow, RemoteGroup: s.drawGroup(), Protocol: client.ProtocolTCP, PortMin: &port, PortMax: &port,
	}
	t.rules = append(t.rules, rule.Name)
	return client.Operation{Type: client.OperationRulePut, Tenant: t.name, Rule: &rule}
}

// listDeletions returns the changes that delete all of the source's tenants.
func (s *changeSource) listDeletions() (deletions []client.Operation) {
	for index := range s.tenants {
		if t := &s.tenants[index]; t.name != "" {
			deletions = append(deletions, t.buildDeletion())
		}
	}
	return deletions
}

func (t *sourceTenant) buildDeletion() client.Operation {
	deletion := client.Operation{Type: client.OperationTenantDelete, Tenant: t.name}
	*t = sourceTenant{}
	return deletion
}

func (s *changeSource) drawGroup() string {
	return fmt.Sprint("group-", s.random.IntN(sourceGroupCount))
}

func (s *changeSource) allocateName() string {
	s.nameCount++
	return fmt.Sprint(s.prefix, s.nameCount)
}
