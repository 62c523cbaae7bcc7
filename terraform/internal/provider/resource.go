package provider

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/resource"

	"norvale.example/fabric/client"
	"norvale.example/fabric/terraform/internal/attribute"
)

// A handler is the resource of one kind.
type handler[Model any] struct {
	*kind[Model]
	root   *attribute.Attribute
	tenant *tenant
}

// The framework looks for these interfaces at run time.
var _ interface {
	resource.ResourceWithConfigure
	resource.ResourceWithValidateConfig
	resource.ResourceWithImportState
} = (*handler[client.Port])(nil)

const pendingSummary = "A change is committed but not enforced"

func (h *handler[Model]) Metadata(_ context.Context, _ resource.MetadataRequest, response *resource.MetadataResponse) {
	response.TypeName = h.getTypeName()
}

func (h *handler[Model]) Schema(_ context.Context, _ resource.SchemaRequest, response *resource.SchemaResponse) {
	response.Schema.Description, response.Schema.Attributes = h.description, h.root.BuildSchema()
}

func (h *handler[Model]) Configure(_ context.Context, request resource.ConfigureRequest, _ *resource.ConfigureResponse) {
	h.tenant, _ = request.ProviderData.(*tenant) // It is nil during a validation.
}

// ValidateConfig runs again during the apply, when every value is known.
func (h *handler[Model]) ValidateConfig(_ context.Context, request resource.ValidateConfigRequest, response *resource.ValidateConfigResponse) {
	if err := h.root.Validate(h.getTypeName(), attribute.FromTerraform(request.Config.Raw)); err != nil {
		response.Diagnostics.AddError("Invalid value", err.Error())
	}
}

// addError reports whether err is not nil.
func (h *handler[Model]) addError(diagnostics *diag.Diagnostics, verb string, err error) bool {
	if err != nil {
		diagnostics.AddError(fmt.Sprintf("Cannot %s %s", verb, h.getTypeName()), err.Error())
	}
	return err != nil
}

func (h *handler[Model]) addPending(diagnostics *diag.Diagnostics, pending error) {
	if pending != nil && h.tenant.allowsPending {
		diagnostics.AddWarning(pendingSummary, pending.Error())
	} else if pending != nil {
		diagnostics.AddError(pendingSummary, pending.Error())
	}
}

func (h *handler[Model]) convertToModel(ctx context.Context, value any) (*Model, error) {
	model := new(Model)
	err := h.root.ToAPI(value, model, h.tenant.newResolver(ctx, true))
	if h.setName != nil {
		h.setName(model)
	}
	return model, err
}

// readValue returns nil if the resource does not exist.
func (h *handler[Model]) readValue(ctx context.Context, name string) (any, error) {
	model, err := h.read(ctx, h.tenant, name)
	if model == nil {
		return nil, err
	}
	h.tenant.references.add(h.name, getIdentity(model))
	return h.root.FromAPI(model, h.tenant.newResolver(ctx, false))
}

// readCurrent returns the resource of a state, or nil if that was deleted, even if another has its name.
func (h *handler[Model]) readCurrent(ctx context.Context, state any) (*Model, error) {
	members := state.(map[string]any)
	current, err := h.read(ctx, h.tenant, members["name"].(string))
	// The id is empty if the read after the creation failed.
	if current == nil || members["id"] != "" && members["id"] != strconv.FormatUint(getIdentity(current).id, 10) {
		return nil, err
	}
	return current, nil
}

// completePlan returns the state after a commit, also beside an error.
func (h *handler[Model]) completePlan(ctx context.Context, planned any, model *Model) (state any, err error) {
	name := getIdentity(model).name
	actual, err := h.readValue(ctx, name)
	if actual == nil && err == nil {
		err = fmt.Errorf("%q was deleted right after the change", name)
	}
	if err != nil {
		actual = map[string]any{"name": name}
	}
	return h.root.FillUnknown(planned, actual), err
}

func (h *handler[Model]) Create(ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse) {
	planned := attribute.FromTerraform(request.Plan.Raw)
	model, err := h.convertToModel(ctx, planned)
	if h.addError(&response.Diagnostics, "create", err) {
		return
	}
	var pending error
	operations, err := h.create(ctx, h.tenant, model)
	if err == nil {
		pending, err = h.tenant.commit(ctx, operations)
	}
	if client.IsOutcomeUnknown(err) || hasCode(err, "already_exists") || hasCode(err, "precondition_failed") {
		err = fmt.Errorf("%w\nIf it exists and is yours, import it with the id %q", err, getIdentity(model).name)
	}
	if h.addError(&response.Diagnostics, "create", err) {
		return
	}
	if pending != nil { // An error would taint the resource, and the next apply would delete it.
		response.Diagnostics.AddWarning(pendingSummary, pending.Error())
	}
	state, err := h.completePlan(ctx, planned, model)
	response.State.Raw = attribute.ToTerraform(request.Plan.Raw.Type(), state)
	h.addError(&response.Diagnostics, "read", err)
}

func (h *handler[Model]) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	if pending := h.tenant.checkEarlierChanges(ctx); pending != nil {
		response.Diagnostics.AddWarning(pendingSummary, pending.Error())
	}
	prior := attribute.FromTerraform(request.State.Raw)
	var value any
	current, err := h.readCurrent(ctx, prior)
	if current != nil {
		value, err = h.root.FromAPI(current, h.tenant.newResolver(ctx, false))
	}
	if !h.addError(&response.Diagnostics, "read", err) {
		response.State.Raw = attribute.ToTerraform(request.State.Raw.Type(), h.root.KeepSpelling(value, prior))
	}
}

func (h *handler[Model]) buildUpdate(ctx context.Context, planned, prior any) (_ *Model, _ []client.Operation, err error) {
	c := change[Model]{getPrior: func() (*Model, error) { return h.convertToModel(ctx, prior) }}
	for _, changed := range h.root.ListChanged(planned, prior) {
		c.changedFields = append(c.changedFields, changed.JSONName)
	}
	if c.planned, err = h.convertToModel(ctx, planned); err != nil {
		return nil, nil, err
	}
	if c.current, err = h.readCurrent(ctx, prior); c.current == nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("%q was deleted after the plan", getIdentity(c.planned).name))
	}
	operations, err := h.update(c)
	return c.planned, operations, err
}

func (h *handler[Model]) Update(ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse) {
	planned := attribute.FromTerraform(request.Plan.Raw)
	var pending error
	model, operations, err := h.buildUpdate(ctx, planned, attribute.FromTerraform(request.State.Raw))
	if err == nil {
		pending, err = h.tenant.commit(ctx, operations)
	}
	if h.addError(&response.Diagnostics, "update", err) {
		return
	}
	h.addPending(&response.Diagnostics, pending)
	state, err := h.completePlan(ctx, planned, model)
	response.State.Raw = attribute.ToTerraform(request.Plan.Raw.Type(), state)
	h.addError(&response.Diagnostics, "read", err)
}

func (h *handler[Model]) Delete(ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse) {
	prior := attribute.FromTerraform(request.State.Raw)
	current, err := h.readCurrent(ctx, prior)
	if h.addError(&response.Diagnostics, "delete", err) {
		return
	}
	var operations []client.Operation
	if current != nil {
		operations = h.delete(h.tenant, current)
	}
	pending, err := h.tenant.commit(ctx, operations)
	if hasCode(err, "precondition_failed") { // The other side of a peering may have deleted it meanwhile.
		if current, readErr := h.readCurrent(ctx, prior); current == nil && readErr == nil {
			pending, err = h.tenant.commit(ctx, nil)
		}
	}
	h.addError(&response.Diagnostics, "delete", err)
	h.addPending(&response.Diagnostics, pending)
}

// readRequired is readValue for an import or a data source.
func (h *handler[Model]) readRequired(ctx context.Context, name string) (any, error) {
	value, err := h.readValue(ctx, name)
	if value == nil && err == nil {
		err = fmt.Errorf("tenant %q has no %s with the name %q", h.tenant.name, h.name, name)
	}
	return value, err
}

func (h *handler[Model]) ImportState(ctx context.Context, request resource.ImportStateRequest, response *resource.ImportStateResponse) {
	if value, err := h.readRequired(ctx, request.ID); !h.addError(&response.Diagnostics, "import", err) {
		response.State.Raw = attribute.ToTerraform(response.State.Raw.Type(), value)
	}
}
