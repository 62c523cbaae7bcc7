// Package pki implements the cluster certificate authority and the TLS credentials of nodes.
//
// Invariants:
//   - The authority alone decides a certificate's identity; a signing request contributes only
//     its public key.
//   - Only replica certificates are valid for server authentication.
//   - A rotation keeps the cluster id, the public id and GetClusterHash. It replaces everything that is secret.
package pki
