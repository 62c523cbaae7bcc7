// Package console serves the web console: static files that call the HTTPS API with the user's token.
//
// The files contain no data, so they need no token. The content security policy forbids inline code and,
// through Trusted Types, every DOM API that parses a string as markup.
package console

import (
	"embed"
	"net/http"
	"path"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// NewHandler returns the handler of the console's files. It serves the page itself at "/".
func NewHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, path.Join("static", request.URL.Path))
	})
}
