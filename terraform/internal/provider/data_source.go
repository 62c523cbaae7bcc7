package provider

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework/datasource"

	"norvale.example/fabric/terraform/internal/attribute"
)

// A dataSource reads one resource by its name.
type dataSource[Model any] struct{ handler *handler[Model] }

func (d dataSource[Model]) Metadata(_ context.Context, _ datasource.MetadataRequest, response *datasource.MetadataResponse) {
	response.TypeName = d.handler.getTypeName()
}

func (d dataSource[Model]) Schema(_ context.Context, _ datasource.SchemaRequest, response *datasource.SchemaResponse) {
	response.Schema.Description, response.Schema.Attributes = d.handler.description, d.handler.root.BuildDataSourceSchema()
}

func (d dataSource[Model]) Configure(_ context.Context, request datasource.ConfigureRequest, _ *datasource.ConfigureResponse) {
	d.handler.tenant, _ = request.ProviderData.(*tenant) // It is nil during a validation.
}

func (d dataSource[Model]) Read(ctx context.Context, request datasource.ReadRequest, response *datasource.ReadResponse) {
	name, _ := attribute.FromTerraform(request.Config.Raw).(map[string]any)["name"].(string)
	if value, err := d.handler.readRequired(ctx, name); !d.handler.addError(&response.Diagnostics, "read", err) {
		response.State.Raw = attribute.ToTerraform(request.Config.Raw.Type(), value)
	}
}
