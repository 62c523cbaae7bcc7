package services

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	maxFileReadCount = 8
	// metadataTimeout bounds the wait for a request, and that for the disk.
	metadataTimeout = 10 * time.Second
	maxHeaderSize   = 4 << 10
)

// metadataVersions are those of OpenStack that cloud-init asks for. All have the same content.
var metadataVersions = []string{"2012-08-10", "2013-04-04", "2013-10-17", "2015-10-15", "2016-06-30", "2016-10-06", "2017-02-22", "2018-08-27", "latest"}

type clientKey struct{}

// An instance is what the metadata service knows of a guest.
type instance struct {
	guestdata.Data
	port flowtable.Endpoint
}

// The files of each layout, by name. A nil result means that the guest has no such file.
var (
	openStackFiles = map[string]func(*instance) []byte{
		"meta_data.json":    encodeMetadata,
		"user_data":         func(i *instance) []byte { return i.UserData },
		"vendor_data.json":  func(*instance) []byte { return []byte("{}") },
		"vendor_data2.json": func(*instance) []byte { return []byte("{}") },
	}
	// cloud-init also reads EC2's layout from OpenStack, and spends 5 s on retries if that is absent.
	ec2Files = map[string]func(*instance) []byte{
		"instance-id": func(i *instance) []byte { return []byte(i.InstanceID) },
		"local-ipv4":  func(i *instance) []byte { return []byte(i.port.GetPrimaryAddress().String()) },
	}
)

func (s *Server) newMetadataServer(ctx context.Context) *http.Server {
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveMetadata), DisableGeneralOptionsHandler: true, ReadTimeout: metadataTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog:    slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug), // A guest must not fill the log.
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, clientKey{}, accepted.(*connection).flow.client)
		},
	}
	server.SetKeepAlivesEnabled(false) // A client that keeps its connections would exhaust the port's limit.
	return server
}

func (s *Server) serveMetadata(writer http.ResponseWriter, request *http.Request) {
	s.counters.metadataRequests.Add(1)
	c := request.Context().Value(clientKey{}).(*client)
	// The request's context ends when a client closes its half of the connection, after which it still reads.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), metadataTimeout)
	defer cancel()
	var content []byte
	err := c.requests.WaitN(ctx, metadataRequestCost)
	switch {
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		writer.Header().Set("Allow", "GET, HEAD")
		http.Error(writer, "the metadata service is read-only", http.StatusMethodNotAllowed)
		return
	case request.Header.Get("X-Forwarded-For") != "" || request.Header.Get("Forwarded") != "":
		http.Error(writer, "the metadata service does not answer through a proxy", http.StatusForbidden)
		return
	case err == nil:
		content, err = s.getMetadataFile(ctx, c.portID, request.URL.Path)
	}
	switch {
	case err != nil:
		// cloud-init retries this status. With 404 it would boot without its user data.
		s.counters.metadataFailed.Add(1)
		http.Error(writer, "the metadata is temporarily unavailable", http.StatusServiceUnavailable)
	case content == nil:
		http.NotFound(writer, request)
	default:
		writer.Header().Set("Content-Type", getContentType(request.URL.Path))
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = writer.Write(content) // The guest has left.
	}
}

func getContentType(path string) string {
	switch {
	case strings.HasSuffix(path, ".json"):
		return "application/json"
	case strings.HasSuffix(path, "/user_data"):
		return "application/octet-stream"
	default:
		return "text/plain; charset=utf-8"
	}
}

// getMetadataFile returns nil for a path that does not exist. Discovery, which cloud-init tries only once, needs no disk.
func (s *Server) getMetadataFile(ctx context.Context, portID uint64, path string) ([]byte, error) {
	elements := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	var files map[string]func(*instance) []byte
	switch {
	case len(elements) == 0:
		return []byte("latest\nopenstack"), nil
	case len(elements) == 1 && elements[0] == "openstack":
		return []byte(strings.Join(metadataVersions, "\n")), nil
	case len(elements) == 1 && elements[0] == "latest":
		return []byte("meta-data/"), nil
	case len(elements) == 1 || len(elements) > 3:
		return nil, nil
	case elements[0] == "openstack" && slices.Contains(metadataVersions, elements[1]):
		files = openStackFiles
	case elements[0] == "latest" && elements[1] == "meta-data":
		files = ec2Files
	default:
		return nil, nil
	}
	guest, err := s.loadInstance(ctx, portID)
	if err != nil {
		return nil, err
	}
	if len(elements) == 2 {
		return listFiles(files, guest), nil
	}
	if getContent := files[elements[2]]; getContent != nil {
		return getContent(guest), nil
	}
	return nil, nil
}

func listFiles(files map[string]func(*instance) []byte, guest *instance) []byte {
	var names []string
	for name, getContent := range files {
		if getContent(guest) != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return []byte(strings.Join(names, "\n"))
}

// loadInstance reads the port's file at each request, so that a guest that starts after guestdata.Directory.Put gets its data.
func (s *Server) loadInstance(ctx context.Context, portID uint64) (*instance, error) {
	port, isLocal := s.config.GetTable().GetLocalEndpoint(portID)
	if !isLocal || port.Disabled {
		return nil, fmt.Errorf("port id %d is disabled or has left this host", portID)
	}
	guest := &instance{port: port}
	if s.config.GuestData != "" {
		select {
		case s.fileReadSlots <- struct{}{}:
			defer func() { <-s.fileReadSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		var err error
		if guest.Data, err = s.config.GuestData.Get(portID); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.readErrorLog.Do(func() { s.config.Logger.Error("cannot read the data of a guest", "port_id", portID, "error", err) })
			return nil, err
		}
	}
	// A UUID of version 8 has bits of the vendor's choice (RFC 9562).
	guest.InstanceID = cmp.Or(guest.InstanceID, fmt.Sprintf("%08x-%04x-8000-8000-%012x", portID>>32, portID>>16&0xffff, portID&0xffff))
	if len(guest.UserData) == 0 {
		guest.UserData = nil
	}
	guest.Hostname = cmp.Or(guest.Hostname, port.GetDNSName())
	return guest, nil
}

func encodeMetadata(guest *instance) []byte {
	type key struct {
		Name string `json:"name"`
		Type string `json:"type"`
		Data string `json:"data"`
	}
	document := struct {
		UUID        string            `json:"uuid"`
		Hostname    string            `json:"hostname,omitempty"`
		Name        string            `json:"name,omitempty"`
		LaunchIndex int               `json:"launch_index"`
		PublicKeys  map[string]string `json:"public_keys,omitempty"`
		Keys        []key             `json:"keys,omitempty"`
	}{UUID: guest.InstanceID, Hostname: guest.Hostname, PublicKeys: make(map[string]string)}
	document.Name, _, _ = strings.Cut(guest.Hostname, ".")
	for index, line := range guest.PublicKeys {
		name := "key-" + strconv.Itoa(index)
		document.PublicKeys[name], document.Keys = line, append(document.Keys, key{name, "ssh", line})
	}
	encoded, _ := json.Marshal(document, json.Deterministic(true)) // Its strings were decoded from JSON, or are ASCII.
	return encoded
}
