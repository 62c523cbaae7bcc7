// Package syntax parses and validates the values of requests, and builds rejections. Its results do not differ between Go releases.
package syntax
