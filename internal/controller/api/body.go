package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// decodeBody decodes the request body into destination, within the actor's size and memory limits.
func (r *request) decodeBody(destination any) error {
	maxSize := int64(maxAdministratorBodySize)
	if r.actor.IsHost() {
		maxSize = smallBodySize
	} else if !r.actor.ManagesAllTenants() {
		maxSize = max(maxBodySize, r.raisedBodySize)
	}
	body, err := r.readBody(maxSize)
	if err != nil {
		return err
	}
	// An empty object is 2 bytes of JSON and hundreds of bytes once decoded, so the size alone bounds nothing.
	objectCount, maxObjectCount := countJSONObjects(body), maxSize/bodySizePerObject
	if len(body) > smallBodySize {
		cost := time.Duration(len(body))*costPerBodyByte + time.Duration(min(objectCount, maxObjectCount))*costPerBodyObject
		if err := r.server.beginWork(r, cost); err != nil {
			return err
		}
		if r.class != admission.ClassPreparation { // A transaction keeps its ticket for as long as it is in memory.
			defer r.server.finishWork(r, 0)
		}
	}
	if objectCount > maxObjectCount {
		return newProblem(codeTooLarge, "the request body has %d JSON objects, expected at most %d", objectCount, maxObjectCount)
	}
	if transaction, isTransaction := destination.(*client.Transaction); isTransaction && len(body) > smallBodySize {
		// Growing the slice would allocate five times its final size.
		transaction.Operations = make([]client.Operation, 0, min(int(objectCount), bytes.Count(body, []byte(`"type"`))))
	}
	if r.isFromTenant() { // The fair queue admits larger bodies one at a time, which bounds their memory.
		objectCount = min(objectCount, int64(admission.MaxEstimate/costPerBodyObject/2))
	}
	if decodedSize := objectCount * decodedObjectSize; decodedSize > smallBodySize {
		if err := r.reserveMemory(decodedSize); err != nil {
			return err
		}
	}
	return decodeJSON(body, destination)
}

// countJSONObjects counts the opening braces outside strings. For invalid JSON, the count covers at least the
// objects before the first error. It is a plain scan because a tokenizer would double the cost of decoding.
func countJSONObjects(body []byte) (count int64) {
	isInString := false
	for index := 0; index < len(body); index++ {
		switch character := body[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case character == '{' && !isInString:
			count++
		}
	}
	return count
}

// readBody reads the body. Beyond smallBodySize it reserves memory, but never more than twice what has arrived.
func (r *request) readBody(maxSize int64) ([]byte, error) {
	if r.ContentLength > maxSize {
		return nil, newProblem(codeTooLarge, "the request body has %d bytes, expected at most %d", r.ContentLength, maxSize)
	}
	expectedSize := r.ContentLength
	if expectedSize < 0 {
		expectedSize = maxSize
	}
	// The buffer has one more byte, so that a full buffer means a longer body.
	body := make([]byte, 0, min(expectedSize, smallBodySize)+1)
	for reservedSize := int64(0); ; {
		readSize, err := r.readFromClient(body[len(body):cap(body)])
		body = body[:len(body)+readSize]
		switch size := int64(len(body)); {
		case size > expectedSize:
			return nil, newProblem(codeTooLarge, "the request body exceeds the limit of %d bytes", expectedSize)
		case errors.Is(err, io.EOF):
			if reservedSize > 0 {
				r.clearReadDeadline()
			}
			return body, nil
		case errors.Is(err, errUploadCanceled):
			return nil, err
		case err != nil:
			return nil, newProblem(intent.CodeInvalid, "read request body: %v", err)
		case len(body) == cap(body):
			nextSize := min(2*size, expectedSize)
			if err := r.reserveMemory(nextSize - reservedSize); err != nil {
				return nil, err
			}
			if reservedSize == 0 {
				r.extendReadDeadline(getTransferDuration(expectedSize))
			}
			if err := r.paceBodyBuffer(size, nextSize); err != nil {
				return nil, err
			}
			body, reservedSize = append(make([]byte, 0, nextSize+1), body...), nextSize
		}
	}
}

// decodeJSON rejects unknown, duplicate and differently cased field names, invalid UTF-8 and trailing data.
func decodeJSON(body []byte, destination any) error {
	err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), destination, client.StrictDecoding)
	if err == nil {
		return nil
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return newBodyProblem(semantic.JSONPointer, describeSemanticError(semantic))
	}
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return newBodyProblem(syntactic.JSONPointer, fmt.Sprintf("invalid JSON at byte %d: %.200v", syntactic.ByteOffset, syntactic.Err))
	}
	return err
}

func describeSemanticError(err *json.SemanticError) string {
	if errors.Is(err, json.ErrUnknownName) {
		return "unknown field"
	}
	if errors.Is(err, client.ErrEmptyMatchField) {
		return err.Err.Error()
	}
	expected := "an integer in the range of " + err.GoType.String()
	switch kind := err.GoType.Kind(); {
	case err.GoType == reflect.TypeFor[time.Time]():
		expected = "an RFC 3339 timestamp"
	case kind == reflect.Struct:
		expected = "an object"
	case kind == reflect.Slice:
		expected = "an array"
	case kind == reflect.String:
		expected = "a string"
	case kind == reflect.Bool:
		expected = "true or false"
	}
	if len(err.JSONValue) == 0 {
		return "wrong type, expected " + expected
	}
	return fmt.Sprintf("invalid value %.100s, expected %s", []byte(err.JSONValue), expected)
}

// newBodyProblem locates an error as the state machine does: /operations/2/rule/x is field rule.x of operation 2.
func newBodyProblem(pointer jsontext.Pointer, message string) *client.Problem {
	tokens := slices.Collect(pointer.Tokens())
	var operationIndex *int
	if len(tokens) >= 2 && tokens[0] == "operations" {
		if index, err := strconv.Atoi(tokens[1]); err == nil {
			operationIndex, tokens = &index, tokens[2:]
		}
	}
	problem := newProblem(intent.CodeInvalid, "%s", message)
	if len(tokens) > 0 {
		problem = newFieldProblem(fmt.Sprintf("%.200s", strings.Join(tokens, ".")), "%s", message)
	}
	if operationIndex != nil {
		problem.OperationIndex = operationIndex
		problem.Detail = fmt.Sprintf("operation %d: %s", *operationIndex, problem.Detail)
	}
	return problem
}
