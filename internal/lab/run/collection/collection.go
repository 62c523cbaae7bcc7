// Package collection copies the histories of a run's shards to shard 0, which checks them.
package collection

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
)

const headerTimeout = time.Minute

// A Collector receives the histories of shards 1 and above.
type Collector struct {
	server     http.Server
	directory  string
	shardCount int
	// waiting delays the responses until shard 0 has ended its run, so that no shard begins its next run earlier.
	waiting chan struct{}

	mutex         sync.Mutex
	missingShards map[int]bool
	completed     chan struct{}
}

// ListDirectories returns the directories that hold the histories of all shards after a collection in outputDirectory.
func ListDirectories(outputDirectory string, shardCount int) []string {
	directories := []string{outputDirectory}
	for index := 1; index < shardCount; index++ {
		directories = append(directories, getShardDirectory(outputDirectory, index))
	}
	return directories
}

func getParentDirectory(outputDirectory string) string {
	return filepath.Join(outputDirectory, "shards")
}

func getShardDirectory(outputDirectory string, shardIndex int) string {
	return filepath.Join(getParentDirectory(outputDirectory), strconv.Itoa(shardIndex))
}

// Listen deletes the histories of an earlier collection in outputDirectory, and accepts new ones until Close.
func Listen(address netip.AddrPort, config *tls.Config, outputDirectory string, shardCount int) (*Collector, error) {
	if err := os.RemoveAll(getParentDirectory(outputDirectory)); err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp4", address.String(), config)
	if err != nil {
		return nil, err
	}
	c := &Collector{
		directory: outputDirectory, shardCount: shardCount, waiting: make(chan struct{}), missingShards: map[int]bool{}, completed: make(chan struct{}),
	}
	routes := http.NewServeMux()
	for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
		c.missingShards[shardIndex] = true
		for _, name := range history.ShardFiles {
			routes.HandleFunc(http.MethodPut+" "+getURLPath(shardIndex, name), func(response http.ResponseWriter, request *http.Request) {
				if err := c.storeFile(shardIndex, name, request.Body); err != nil {
					http.Error(response, err.Error(), http.StatusInternalServerError)
				}
				select {
				case <-c.waiting:
				case <-request.Context().Done():
				}
			})
		}
	}
	c.server.Handler, c.server.ReadHeaderTimeout = routes, headerTimeout
	go func() { _ = c.server.Serve(listener) }() // After an error, Wait names the missing shards.
	return c, nil
}

func getURLPath(shardIndex int, name string) string { return fmt.Sprintf("/%d/%s", shardIndex, name) }

func (c *Collector) storeFile(shardIndex int, name string, content io.Reader) error {
	path := filepath.Join(getShardDirectory(c.directory, shardIndex), name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Close()); err != nil || name != history.ShardFiles[len(history.ShardFiles)-1] {
		return err
	}
	c.markComplete(shardIndex)
	return nil
}

// ReplaceLostShards stores an empty history for each of the shards whose processes have died.
func (c *Collector) ReplaceLostShards(shardIndexes []int) error {
	for _, index := range shardIndexes {
		writer, err := history.Create(getShardDirectory(c.directory, index), index, nil)
		if err != nil {
			return err
		}
		if err := writer.Close(history.Manifest{ShardCount: c.shardCount}); err != nil {
			return err
		}
		c.markComplete(index)
	}
	return nil
}

func (c *Collector) markComplete(shardIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.missingShards[shardIndex] && len(c.missingShards) == 1 {
		close(c.completed)
	}
	delete(c.missingShards, shardIndex)
}

// Wait returns when every shard has sent its history and received the response.
func (c *Collector) Wait(ctx context.Context) error {
	close(c.waiting)
	select {
	case <-c.completed:
		return c.server.Shutdown(ctx)
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return fmt.Errorf("shards %v have sent no history: %w", slices.Sorted(maps.Keys(c.missingShards)), context.Cause(ctx))
	}
}

// Close stops listening.
func (c *Collector) Close() error { return c.server.Close() }

// Send copies the history in outputDirectory to the Collector at address.
func Send(ctx context.Context, address netip.AddrPort, config *tls.Config, outputDirectory string, shardIndex int) error {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	defer client.CloseIdleConnections()
	for _, name := range history.ShardFiles {
		if err := sendFile(ctx, &client, "https://"+address.String()+getURLPath(shardIndex, name), filepath.Join(outputDirectory, name)); err != nil {
			return fmt.Errorf("send %s to shard 0: %w", name, err)
		}
	}
	return nil
}

func sendFile(ctx context.Context, client *http.Client, url, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, file)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, message)
	}
	return nil
}
