package provider

import (
	"context"
	"fmt"
	"reflect"
	"strconv"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/terraform/internal/attribute"
)

// A reference is a resource's name, or its id in decimal.
type reference struct {
	kind, text string
	isID       bool
}

// references maps the names of a tenant's resources to their ids, and back. An id is never reused and a resource is never renamed, so
// only a name can be stale: until the next run, if someone else replaces its resource.
type references struct {
	mutex        sync.Mutex
	counterparts map[reference]string
}

// An identity is the name and id of a resource.
type identity struct {
	name string
	id   uint64
}

func (r *references) add(kind string, resource identity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addLocked(kind, resource)
}

func (r *references) addLocked(kind string, resource identity) {
	if r.counterparts == nil {
		r.counterparts = map[reference]string{}
	}
	id := strconv.FormatUint(resource.id, 10)
	r.counterparts[reference{kind, resource.name, false}], r.counterparts[reference{kind, id, true}] = id, resource.name
}

// resolveReference lists the kind's resources if it does not know key. So a run needs one request for each kind.
func (t *tenant) resolveReference(ctx context.Context, key reference) (string, error) {
	r := &t.references
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counterparts[key] == "" {
		identities, err := identityListers[key.kind](ctx, t)
		if err != nil {
			return "", err
		}
		for _, resource := range identities {
			r.addLocked(key.kind, resource)
		}
	}
	switch counterpart := r.counterparts[key]; {
	case counterpart != "":
		return counterpart, nil
	case key.isID:
		return "", fmt.Errorf("tenant %q has no %s with the id %q: expected a value such as fabric_%[2]s.NAME.id", t.name, key.kind, key.text)
	default:
		return "", fmt.Errorf("tenant %q has no %s with the name %q", t.name, key.kind, key.text)
	}
}

func (t *tenant) newResolver(ctx context.Context, takesIDs bool) attribute.Resolver {
	return func(kind, text string) (string, error) {
		return t.resolveReference(ctx, reference{kind, text, takesIDs})
	}
}

// identityListers has an element for each kind that other resources refer to.
var identityListers = map[string]func(context.Context, *tenant) ([]identity, error){
	"network": listIdentities[client.Network], "port": listIdentities[client.Port], "virtual_ip": listIdentities[client.VirtualIP],
}

func listIdentities[Item client.Resource](ctx context.Context, t *tenant) (identities []identity, err error) {
	items, err := client.ListResources[Item](t.api, ctx, t.name)
	for index := range items {
		identities = append(identities, getIdentity(&items[index]))
	}
	return identities, err
}

// getIdentity takes a pointer to a struct with the fields Name and ID.
func getIdentity(item any) identity {
	value := reflect.ValueOf(item).Elem()
	return identity{value.FieldByName("Name").String(), value.FieldByName("ID").Uint()}
}
