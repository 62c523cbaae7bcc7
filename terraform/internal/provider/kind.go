package provider

import (
	"context"
	"reflect"

	"github.com/hashicorp/terraform-plugin-framework/datasource"
	"github.com/hashicorp/terraform-plugin-framework/resource"

	"norvale.example/fabric/client"
	"norvale.example/fabric/terraform/internal/attribute"
)

// A kind describes one type of resource. Model is a struct with the tags of the API, and the fields Name and ID. Name is unique in the tenant,
// and is the argument of an import.
type kind[Model any] struct {
	name, description string
	rules             map[string]attribute.Rule
	// read returns nil if the resource does not exist.
	read func(ctx context.Context, t *tenant, name string) (*Model, error)
	// setName is optional. It derives the Name of a model whose configuration has none.
	setName func(*Model)

	// Each of these returns the operations of one transaction.
	create func(ctx context.Context, t *tenant, planned *Model) ([]client.Operation, error)
	update func(change[Model]) ([]client.Operation, error)
	delete func(t *tenant, current *Model) []client.Operation
}

// A change is an update of an existing resource.
type change[Model any] struct {
	current, planned *Model
	// changedFields has the JSON names of the fields in which planned differs from the state.
	changedFields []string
	// getPrior converts the state.
	getPrior func() (*Model, error)
}

// An anyKind is a kind of any model.
type anyKind interface {
	newResource() resource.Resource
	newDataSource() datasource.DataSource
	hasName() bool
	describeSchema() (typeName string, root *attribute.Attribute)
}

var kinds = []anyKind{networkKind, rulesKind, portKind, peeringKind, virtualIPKind, routeKind, publicIPKind}

func (k *kind[Model]) hasName() bool { return k.setName == nil }

func (k *kind[Model]) newResource() resource.Resource { return k.newHandler() }

func (k *kind[Model]) newDataSource() datasource.DataSource { return dataSource[Model]{k.newHandler()} }

func (k *kind[Model]) newHandler() *handler[Model] {
	_, root := k.describeSchema()
	return &handler[Model]{kind: k, root: root}
}

func (k *kind[Model]) getTypeName() string { return "fabric_" + k.name }

func (k *kind[Model]) describeSchema() (typeName string, root *attribute.Attribute) {
	root = attribute.Describe(reflect.TypeFor[Model](), k.rules)
	for _, child := range root.Children {
		child.IsImmutable = child.IsImmutable || child.Name == "name"
	}
	return k.getTypeName(), root
}

// readByName is the kind.read of a resource of the API.
func readByName[Item client.Resource](ctx context.Context, t *tenant, name string) (*Item, error) {
	item, err := client.GetResource[Item](t.api, ctx, t.name, name)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	return &item, nil
}

func ignoreNotFound(err error) error {
	if hasCode(err, "not_found") {
		return nil
	}
	return err
}

// newDeleter returns the kind.delete of a resource of the API.
func newDeleter[Model any](operationType string) func(*tenant, *Model) []client.Operation {
	return func(_ *tenant, current *Model) []client.Operation {
		return []client.Operation{newOperation(operationType, current)}
	}
}

// newOperation returns an operation that applies only to the resource current.
func newOperation(operationType string, current any) client.Operation {
	resource := getIdentity(current)
	return client.Operation{Type: operationType, Name: resource.name, ExpectedID: &resource.id}
}
