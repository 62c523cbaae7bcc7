package attribute

import (
	datasourceschema "github.com/hashicorp/terraform-plugin-framework/datasource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

// BuildSchema returns the children of a as the attributes of a resource. They have no defaults or plan modifiers, because Plan does that.
func (a *Attribute) BuildSchema() map[string]schema.Attribute {
	attributes := map[string]schema.Attribute{}
	for _, child := range a.Children {
		attributes[child.Name] = child.buildAttribute()
	}
	return attributes
}

func (a *Attribute) buildAttribute() schema.Attribute {
	isRequired, isOptional := a.Mode == Required, a.Mode == Optional || a.Mode == Allocated
	isComputed := a.Mode == Computed || a.Mode == Allocated || a.Mode == Optional && a.Default != nil
	switch a.Shape {
	case String:
		return schema.StringAttribute{Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed}
	case Number:
		return schema.Int64Attribute{Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed}
	case Bool:
		return schema.BoolAttribute{Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed}
	case List:
		return schema.ListAttribute{
			ElementType: types.StringType, Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed,
		}
	case Set:
		return schema.SetAttribute{
			ElementType: types.StringType, Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed,
		}
	case StringMap:
		return schema.MapAttribute{
			ElementType: types.StringType, Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed,
		}
	case Object:
		return schema.SingleNestedAttribute{
			Attributes: a.BuildSchema(), Description: a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed,
		}
	default:
		return schema.MapNestedAttribute{
			NestedObject: schema.NestedAttributeObject{Attributes: a.BuildSchema()},
			Description:  a.Description, Required: isRequired, Optional: isOptional, Computed: isComputed,
		}
	}
}

// BuildDataSourceSchema returns the children of a as the attributes of a data source, which selects a resource by the attribute "name".
func (a *Attribute) BuildDataSourceSchema() map[string]datasourceschema.Attribute {
	attributes := map[string]datasourceschema.Attribute{}
	for _, child := range a.Children {
		attributes[child.Name] = child.copyAsComputed().buildAttribute() // Both packages declare the same interface.
	}
	attributes["name"] = datasourceschema.StringAttribute{Required: true}
	return attributes
}

func (a *Attribute) copyAsComputed() *Attribute {
	copied := *a
	copied.Mode, copied.Children = Computed, nil
	for _, child := range a.Children {
		copied.Children = append(copied.Children, child.copyAsComputed())
	}
	return &copied
}
