package api

import (
	"reflect"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
)

// A route declares one method and path.
type route struct {
	// id is the OpenAPI operationId and the route label of metrics.
	id           string
	method, path string
	summary      string
	roles        []string
	consistency  consistency
	// parameters lists the query parameters. Any other is an error.
	parameters []parameter
	handler    handler
	// cost is charged for each request, in addition to costPerRequest.
	cost time.Duration
	// allowsSuperseded exempts the route from the 503 with which a superseded replica answers.
	allowsSuperseded bool
}

// Values of route.roles.
var (
	administrators = []string{client.RoleAdministrator}
	operators      = []string{client.RoleAdministrator, client.RoleOrchestrator, client.RoleReadOnly}
	readers        = []string{client.RoleAdministrator, client.RoleOrchestrator, client.RoleReadOnly, client.RoleTenant, client.RoleTenantReadOnly}
	writers        = []string{client.RoleAdministrator, client.RoleOrchestrator, client.RoleTenant}
	enrollers      = []string{client.RoleAdministrator, client.RoleJoin}
)

func addHostRole(roles []string) []string { return append(slices.Clip(roles), client.RoleHost) }

// consistency says whether a replica confirms with a quorum that its state is current before it accepts
// a token and calls the handler.
type consistency int

const (
	// linearizable always confirms.
	linearizable consistency = iota
	// localForOperators confirms only for tenant tokens, so operators can use the route without a quorum.
	localForOperators
	// confirmedIfPossible is localForOperators, but also confirms for operators while the replica has a quorum.
	confirmedIfPossible
	// localWithoutQuorum is confirmedIfPossible, but refuses the request if the local state is disputed.
	localWithoutQuorum
	// checkedAtCommit does not confirm, because the state machine checks the token.
	checkedAtCommit
)

// getClass returns the class of the work of the route's handler.
func (r *route) getClass() admission.Class {
	if r.consistency == checkedAtCommit {
		return admission.ClassPreparation
	}
	return admission.ClassRead
}

// A parameter is a query parameter.
type parameter struct {
	name        string
	schemaType  string
	description string
}

// A handler serves a route, and describes its bodies for the OpenAPI document.
type handler struct {
	// serve returns the JSON response, or nil if it has written the response itself.
	serve        func(*request) (any, error)
	requestType  reflect.Type // nil if there is no request body
	responseType reflect.Type
	contentType  string
}

// newJSONHandler returns the handler of a route that has no request body.
func newJSONHandler[Response any](serve func(*request) (Response, error)) handler {
	return handler{
		serve:        func(r *request) (any, error) { return serve(r) },
		responseType: reflect.TypeFor[Response](),
		contentType:  contentTypeJSON,
	}
}

// newBodyHandler returns the handler of a route that has a JSON request body.
func newBodyHandler[Body, Response any](serve func(*request, *Body) (Response, error)) handler {
	result := newJSONHandler(func(r *request) (response Response, err error) {
		var body Body
		if err := r.receiveBody(&body); err != nil {
			return response, err
		}
		return serve(r, &body)
	})
	result.requestType = reflect.TypeFor[Body]()
	return result
}

// newStreamHandler returns the handler of a route that writes its own response, a sequence of Item values.
// serve may return an error only before it has written anything.
func newStreamHandler[Item any](contentType string, serve func(*request) error) handler {
	return handler{
		serve: func(r *request) (any, error) {
			setContentType(r.writer, contentType)
			return nil, serve(r)
		},
		responseType: reflect.TypeFor[Item](),
		contentType:  contentType,
	}
}
