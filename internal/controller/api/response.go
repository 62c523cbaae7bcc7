package api

import (
	"io"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	contentTypeJSON    = "application/json"
	contentTypeProblem = "application/problem+json"
	contentTypeNDJSON  = "application/x-ndjson"
)

// encodingOptions replaces invalid UTF-8, which an error message can quote from a path or a header. It sorts labels.
var encodingOptions = json.JoinOptions(jsontext.AllowInvalidUTF8(true), json.Deterministic(true))

func writeJSON(writer io.Writer, value any) error {
	return json.MarshalWrite(writer, value, encodingOptions)
}

func encodeJSON(value any) ([]byte, error) {
	body, err := json.Marshal(value, encodingOptions)
	return append(body, '\n'), err
}

func setContentType(writer http.ResponseWriter, contentType string) {
	header := writer.Header()
	header["Content-Type"] = []string{contentType}
	header["X-Content-Type-Options"] = []string{"nosniff"}
	header["Cache-Control"] = []string{"no-store"}
}

func writeBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	setContentType(writer, contentType)
	writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // This fails only if the client has disconnected.
}
