package api

import (
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"norvale.example/fabric/client"
)

const securitySchemeName = "token"

func newOpenAPIHandler(routes []route, softwareVersion string) http.HandlerFunc {
	getDocument := sync.OnceValues(func() ([]byte, error) {
		return json.MarshalIndent(buildOpenAPIDocument(routes, softwareVersion), "", "  ")
	})
	return func(writer http.ResponseWriter, _ *http.Request) {
		document, err := getDocument()
		if err != nil {
			writeProblem(writer, newProblem(codeInternal, "encode OpenAPI document: %v", err))
			return
		}
		writeBody(writer, http.StatusOK, contentTypeJSON, document)
	}
}

func buildOpenAPIDocument(routes []route, softwareVersion string) *huma.OpenAPI {
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	document := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info:    &huma.Info{Title: "Tenant switch fabric", Version: softwareVersion},
		Components: &huma.Components{
			Schemas:         schemas,
			SecuritySchemes: map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}},
		},
	}
	for _, route := range routes {
		document.AddOperation(describeRoute(route, schemas))
	}
	return document
}

func describeRoute(route route, schemas huma.Registry) *huma.Operation {
	describeBody := func(contentType string, bodyType reflect.Type) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{contentType: {Schema: schemas.Schema(bodyType, true, route.id)}}
	}
	operation := &huma.Operation{
		OperationID: route.id,
		Method:      route.method,
		Path:        route.path,
		Summary:     route.summary,
		Parameters:  describeParameters(route),
		Responses: map[string]*huma.Response{
			"200":     {Description: "Success", Content: describeBody(route.handler.contentType, route.handler.responseType)},
			"default": {Description: "Error", Content: describeBody(contentTypeProblem, reflect.TypeFor[client.Problem]())},
		},
	}
	for _, role := range route.roles {
		operation.Security = append(operation.Security, map[string][]string{securitySchemeName: {role}})
	}
	if route.handler.requestType != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: describeBody(contentTypeJSON, route.handler.requestType)}
	}
	return operation
}

func describeParameters(route route) []*huma.Param {
	var parameters []*huma.Param
	for component := range strings.SplitSeq(route.path, "/") {
		if name := strings.Trim(component, "{}"); name != component {
			schema := &huma.Schema{Type: huma.TypeString}
			if name == "version" {
				schema.Type = huma.TypeInteger
			}
			parameters = append(parameters, &huma.Param{Name: name, In: "path", Required: true, Schema: schema})
		}
	}
	for _, p := range route.parameters {
		parameters = append(parameters,
			&huma.Param{Name: p.name, In: "query", Description: p.description, Schema: &huma.Schema{Type: p.schemaType}})
	}
	if route.handler.requestType == reflect.TypeFor[client.Transaction]() {
		parameters = append(parameters, &huma.Param{
			Name:        idempotencyKeyHeader,
			In:          "header",
			Description: "A retry with the same key and operations returns the first result.",
			Schema:      &huma.Schema{Type: huma.TypeString, MaxLength: new(maxIdempotencyKeyLength)},
		}, &huma.Param{
			Name:        client.FingerprintHeader,
			In:          "header",
			Description: "A retry with the same key and fingerprint returns the first result, whatever its operations.",
			Schema:      &huma.Schema{Type: huma.TypeString, MaxLength: new(maxIdempotencyKeyLength)},
		})
	}
	if slices.Contains([]string{"get_host_table", "get_host_difference", "get_host_connections", "get_host_counters"}, route.id) {
		parameters = append(parameters, &huma.Param{
			Name:        client.QueryIDHeader,
			In:          "header",
			Description: "A random value. A retry with the same one, within 10 s, continues the query instead of repeating it.",
			Schema:      &huma.Schema{Type: huma.TypeString},
		})
	}
	if route.id == "enroll_host" {
		parameters = append(parameters, &huma.Param{
			Name:        client.VersionMarksHeader,
			In:          "header",
			Description: "The client applies min_table_version. From feature level 3, a host that may have had another machine needs it.",
			Schema:      &huma.Schema{Type: huma.TypeBoolean},
		})
	}
	if route.id == "add_replica" || route.id == "remove_replica" {
		parameters = append(parameters, &huma.Param{
			Name:        client.ExpectedMembershipVersionHeader,
			In:          "header",
			Description: "The membership_version of the status. A change of another membership answers 412.",
			Schema:      &huma.Schema{Type: huma.TypeString},
		})
	}
	if route.id == "remove_replica" {
		parameters = append(parameters, &huma.Param{
			Name:        client.ExpectedReplicaIDHeader,
			In:          "header",
			Description: "The replica's id in the status. The removal of a replica with another id answers 412.",
			Schema:      &huma.Schema{Type: huma.TypeInteger},
		})
	}
	return parameters
}
