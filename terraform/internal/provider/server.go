package provider

import (
	"context"
	"errors"

	"github.com/hashicorp/terraform-plugin-framework/providerserver"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
	"github.com/hashicorp/terraform-plugin-go/tftypes"

	"norvale.example/fabric/terraform/internal/attribute"
)

// A server is the framework's, except that it plans by itself. The framework's plan is quadratic in a network's rules, and
// attribute.Plan would replace all of it. See journal/terraform-provider.md.
type server struct {
	tfprotov6.ProviderServer
	rootsByTypeName map[string]*attribute.Attribute
}

// NewServer returns the provider.
func NewServer(version string) tfprotov6.ProviderServer {
	s := server{providerserver.NewProtocol6(fabricProvider{version})(), map[string]*attribute.Attribute{}}
	for _, kind := range kinds {
		typeName, root := kind.describeSchema()
		s.rootsByTypeName[typeName] = root
	}
	return s
}

func (s server) PlanResourceChange(ctx context.Context, request *tfprotov6.PlanResourceChangeRequest) (*tfprotov6.PlanResourceChangeResponse, error) {
	root := s.rootsByTypeName[request.TypeName]
	if isDeletion, err := request.ProposedNewState.IsNull(); isDeletion || err != nil || root == nil {
		return s.ProviderServer.PlanResourceChange(ctx, request)
	}
	valueType := schema.Schema{Attributes: root.BuildSchema()}.Type().TerraformType(ctx)
	config, configErr := request.Config.Unmarshal(valueType)
	state, stateErr := request.PriorState.Unmarshal(valueType)
	if err := errors.Join(configErr, stateErr); err != nil {
		return nil, err
	}
	prior := attribute.FromTerraform(state)
	planned := root.Plan(attribute.FromTerraform(config), prior)
	encoded, err := tfprotov6.NewDynamicValue(valueType, attribute.ToTerraform(valueType, planned))
	response := &tfprotov6.PlanResourceChangeResponse{PlannedState: &encoded}
	if prior == nil {
		return response, err
	}
	for _, changed := range root.ListChanged(planned, prior) {
		if changed.IsImmutable {
			response.RequiresReplace = append(response.RequiresReplace, tftypes.NewAttributePath().WithAttributeName(changed.Name))
		}
	}
	return response, err
}
