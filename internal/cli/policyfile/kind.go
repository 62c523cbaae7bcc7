package policyfile

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client"
)

// A kind describes one kind of resource. Document must have a list of Resource.
type kind[Resource any] struct {
	name string
	// normalize rewrites equivalent spellings, so that equal resources have equal fields. It returns the name that
	// identifies the resource in its list.
	normalize func(tenant string, resource *Resource) string
	// listNetworks returns the networks that a resource names. Optional.
	listNetworks func(resource *Resource) []networkReference
	// compareWriteOrder orders the writes. Optional.
	compareWriteOrder func(a, b change[Resource]) int
	// planWrite records the difference of one listed resource, and adds the operations that remove it.
	planWrite func(p *tenantPlanner, c change[Resource]) error
	// planDeletion returns the operation that prunes current, or nil if this tenant needs none.
	planDeletion func(p *tenantPlanner, current *Resource) (*client.Operation, error)
	// isDeletedLast defers the deletions until after all writes. Other deletions precede them, to release addresses.
	isDeletedLast bool
}

// anyKind is a kind of any Resource.
type anyKind interface {
	decodeSection(policy *Policy, document source) error
	addSection(policy *Policy, document *Document, origin source)
	normalizeList(document *Document)
	checkNetworksKept(p *tenantPlanner) error
	planWrites(p *tenantPlanner) error
	planDeletions(p *tenantPlanner, isAfterWrites bool) error
}

// A networkReference is a field whose value is "network" or "tenant/network".
type networkReference struct{ fieldName, network string }

// A change pairs a copy of a listed resource with its current state.
type change[Resource any] struct {
	item[Resource]
	kindName string
	// current is the zero value unless the resource exists.
	current *Resource
	exists  bool
}

// recordDifference adds a creation or an update to the plan, and returns false if the resource is unchanged.
func (c *change[Resource]) recordDifference(p *tenantPlanner) bool {
	return p.addDifference(c.exists, c.kindName, c.name, compareFields(c.current, &c.resource))
}

// describesResources reports whether each resource is listed, with its current values. Only allocated addresses may be omitted,
// because an export always has them.
func (s *section[Resource]) describesResources(resourcesByName map[string]*Resource) bool {
	isDifferent := func(change FieldChange) bool {
		return change.New != "" || !slices.Contains([]string{"mac", "ip", "address", "pool"}, change.Field)
	}
	for name, current := range resourcesByName {
		listed := s.findItem(name)
		if listed == nil || slices.ContainsFunc(compareFields(current, &listed.resource), isDifferent) {
			return false
		}
	}
	return true
}

// findListField returns the field of Document that lists Resource.
func findListField[Resource any]() schemaField {
	schema, listType := schemas[reflect.TypeFor[Document]()], reflect.TypeFor[[]Resource]()
	return schema[slices.IndexFunc(schema, func(known schemaField) bool { return known.valueType == listType })]
}

func getList[Resource any](document *Document) *[]Resource {
	return reflect.ValueOf(document).Elem().FieldByIndex(findListField[Resource]().index).Addr().Interface().(*[]Resource)
}

func (k *kind[Resource]) decodeSection(policy *Policy, document source) error {
	listName := findListField[Resource]().name
	list := document.findField(listName)
	if list == nil || isNull(resolveAlias(list)) {
		return nil
	}
	list = resolveAlias(list)
	if list.Kind != yaml.SequenceNode {
		return document.newError(listName, "expected a list")
	}
	listed := getSection[Resource](policy)
	if listed.indexesByName == nil {
		listed.indexesByName = make(map[string]int, len(list.Content))
		policy.sections[listName] = listed
	}
	listed.items = slices.Grow(listed.items, len(list.Content))
	for index, node := range list.Content {
		next := item[Resource]{source: source{file: document.file, node: node, path: fmt.Sprintf("%s[%d]", listName, index)}}
		if err := next.source.decodeMapping(&next.resource); err != nil {
			return err
		}
		next.name = k.normalize(policy.Tenant, &next.resource)
		if first := listed.findItem(next.name); first != nil {
			return next.source.newError("", "%q is already defined at %s:%d", next.name, first.source.file, first.source.node.Line)
		}
		listed.indexesByName[next.name] = len(listed.items)
		listed.items = append(listed.items, next)
	}
	return nil
}

// normalizeList replaces the kind's list with a normalized copy that has each name once, in ascending order.
func (k *kind[Resource]) normalizeList(document *Document) {
	list := getList[Resource](document)
	resourcesByName := k.indexResources(document.Tenant, slices.Clone(*list))
	*list = make([]Resource, 0, len(resourcesByName))
	for _, name := range slices.Sorted(maps.Keys(resourcesByName)) {
		*list = append(*list, *resourcesByName[name])
	}
}

// indexResources normalizes resources in place, and returns them by name.
func (k *kind[Resource]) indexResources(tenant string, resources []Resource) map[string]*Resource {
	resourcesByName := make(map[string]*Resource, len(resources))
	for index := range resources {
		name := k.normalize(tenant, &resources[index])
		resourcesByName[name] = &resources[index]
	}
	return resourcesByName
}

// checkNetworksKept rejects a listed resource that names a network that pruning would delete. Deleting the network
// would otherwise silently delete that resource, or make a rule match nothing.
func (k *kind[Resource]) checkNetworksKept(p *tenantPlanner) error {
	if k.listNetworks == nil || !p.options.Prune {
		return nil
	}
	for _, listed := range getSection[Resource](p.desired).items {
		for _, reference := range k.listNetworks(&listed.resource) {
			tenant, network := splitNetworkName(p.desired.Tenant, reference.network)
			if getSection[client.Network](p.set.policiesByTenant[tenant]).isOmitted(network) {
				return listed.source.newError(reference.fieldName, "network %q is not listed in networks, so pruning would delete it",
					reference.network)
			}
		}
	}
	return nil
}

func (k *kind[Resource]) planWrites(p *tenantPlanner) error {
	items, resourcesByName := getSection[Resource](p.desired).items, k.indexResources(p.desired.Tenant, *getList[Resource](&p.current))
	changes, absent := make([]change[Resource], len(items)), new(Resource)
	for index, listed := range items {
		current, exists := resourcesByName[listed.name]
		if !exists {
			current = absent
		}
		changes[index] = change[Resource]{listed, k.name, current, exists}
	}
	if p.desired.expectedVersion != nil && !getSection[Resource](p.desired).describesResources(resourcesByName) {
		p.differsFromFiles = true
	}
	if k.compareWriteOrder != nil {
		slices.SortStableFunc(changes, k.compareWriteOrder)
	}
	for _, c := range changes {
		if err := k.planWrite(p, c); err != nil {
			return err
		}
	}
	return nil
}

func (k *kind[Resource]) planDeletions(p *tenantPlanner, isAfterWrites bool) error {
	if !p.options.Prune || isAfterWrites != k.isDeletedLast {
		return nil
	}
	listed := getSection[Resource](p.desired)
	for _, current := range *getList[Resource](&p.current) {
		name := k.normalize(p.desired.Tenant, &current)
		if !listed.isOmitted(name) {
			continue
		}
		operation, err := k.planDeletion(p, &current)
		if err != nil {
			return err
		}
		if operation != nil {
			p.addChange(ActionDelete, k.name, name, nil)
			p.addOperation(source{}, *operation)
		}
	}
	return nil
}
