package intent

import (
	"reflect"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A ResourceView reads one kind of a tenant's resources as types of the API.
type ResourceView struct {
	Name, Collection   string // Such as "public_ip" and "public-ips".
	ItemType, PageType reflect.Type
	// HasNetworkFilter is true if ListPage uses Page.Network.
	HasNetworkFilter bool
	// ListPage returns a value of PageType.
	ListPage func(s *State, actor Actor, tenant string, page Page) (any, error)
	// Get returns a value of ItemType. It is nil if the resources have no name.
	Get func(s *State, actor Actor, tenant, name string) (any, error)

	addToPolicy func(s *State, actor Actor, tenant *tenantIndex, policy *apitypes.Policy)
}

// ResourceViews has the view of each kind that a tenant's policy lists.
var ResourceViews = slices.DeleteFunc(collection.MapSlice(recordKinds, kindDescriptor.buildView),
	func(view *ResourceView) bool { return view == nil })

// newView returns the recordKind.newView of a kind that has a table in each tenant. The result of format shares no mutable memory
// with the state, and has only what the viewer may read.
func newView[R any, Item apitypes.Resource](format func(s *State, viewer Actor, stored *R) Item) func(*recordKind[R]) *ResourceView {
	return func(kind *recordKind[R]) *ResourceView {
		var getNetworkID func(*State, *R) uint64
		if kind.entryKind != 0 {
			getNetworkID = func(s *State, stored *R) uint64 { return kind.identify(s, stored).networkID }
		}
		getTable := func(tenant *tenantIndex) nameTable[*R] { return kind.getTenantTable(tenant) }
		return newTableView(kind.name, getTable, getNetworkID, format)
	}
}

// newTableView takes a nil getNetworkID for a list without a filter. It panics if apitypes.Policy has no list of Item.
func newTableView[V any, Item apitypes.Resource](
	kindName string, getTable func(*tenantIndex) nameTable[V], getNetworkID func(*State, V) uint64, format func(*State, Actor, V) Item,
) *ResourceView {
	listItems := func(s *State, actor Actor, tenant *tenantIndex, page Page, isSelected func(V) bool) ([]Item, string) {
		items, next, _ := listPage(getTable(tenant), page, isSelected, func(stored V) Item { return format(s, actor, stored) })
		return items, next
	}
	policyFields := slices.Collect(reflect.TypeFor[apitypes.Policy]().Fields())
	policyIndex := slices.IndexFunc(policyFields, func(field reflect.StructField) bool { return field.Type == reflect.TypeFor[[]Item]() })
	if policyIndex < 0 {
		panic("apitypes.Policy has no list for the kind " + kindName)
	}
	return &ResourceView{
		Name: kindName, Collection: (*new(Item)).GetCollectionName(), HasNetworkFilter: getNetworkID != nil,
		ItemType: reflect.TypeFor[Item](), PageType: reflect.TypeFor[apitypes.Page[Item]](),
		ListPage: func(s *State, actor Actor, tenantName string, page Page) (any, error) {
			if getNetworkID == nil {
				page.Network = ""
			}
			tenant, isSelected, err := s.resolveNetworkFilter(actor, tenantName, page)
			if err != nil {
				return nil, err
			}
			items, next := listItems(s, actor, tenant, page, func(stored V) bool { return page.Network == "" || isSelected(getNetworkID(s, stored)) })
			return apitypes.Page[Item]{Items: items, Next: next, Version: s.GetVisibleVersion(actor)}, nil
		},
		Get: func(s *State, actor Actor, tenantName, name string) (any, error) {
			tenant, err := s.resolveTenant(actor, tenantName)
			if err != nil {
				return nil, err
			}
			stored, exists := getTable(tenant).Get(name)
			if !exists {
				return nil, syntax.NewNotFoundError("", kindName, name)
			}
			return format(s, actor, stored), nil
		},
		addToPolicy: func(s *State, actor Actor, tenant *tenantIndex, policy *apitypes.Policy) {
			items, _ := listItems(s, actor, tenant, Page{}, nil)
			reflect.ValueOf(policy).Elem().Field(policyIndex).Set(reflect.ValueOf(items))
		},
	}
}
