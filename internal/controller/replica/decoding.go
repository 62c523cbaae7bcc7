package replica

import (
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	// preparedCommandLifetime frees a prepared command whose entry does not arrive.
	preparedCommandLifetime = time.Second
	// An entry above maxDecodeAheadSize is decoded only when it is applied, so a replica that catches up holds one at a time.
	maxDecodeAheadSize = 512 << 10
)

// A commandCache holds prepared commands by their encoding. Each is taken at most once.
type commandCache struct {
	mutex    sync.Mutex
	commands map[string]cachedCommand
}

type cachedCommand struct {
	command *intent.Command
	expiry  *time.Timer
}

func (c *commandCache) putCommand(encoded []byte, command *intent.Command) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.commands == nil {
		c.commands = map[string]cachedCommand{}
	}
	c.commands[string(encoded)] = cachedCommand{command, time.AfterFunc(preparedCommandLifetime, func() { c.takeCommand(encoded) })}
}

// takeCommand returns nil if the cache has no such command.
func (c *commandCache) takeCommand(encoded []byte) *intent.Command {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, exists := c.commands[string(encoded)]
	if exists {
		cached.expiry.Stop()
		delete(c.commands, string(encoded))
	}
	return cached.command
}

// decodeEntry implements consensus.StateMachine.Decode. It returns nil to leave the entry to getEntryCommand.
func (c *commandCache) decodeEntry(encoded []byte) *intent.Command {
	if command := c.takeCommand(encoded); command != nil {
		return command
	}
	if intent.GetUncompressedSize(encoded) > maxDecodeAheadSize {
		return nil
	}
	command, _ := intent.DecodeCommand(encoded) // getEntryCommand reports the error, after the earlier entries are applied.
	return command
}

func getEntryCommand(entry *consensus.Entry) *intent.Command {
	if command, _ := entry.Decoded.(*intent.Command); command != nil {
		return command
	}
	command, err := intent.DecodeCommand(entry.Command)
	if err != nil {
		// A later release wrote the command. Skipping it would make this replica diverge.
		panic(fmt.Errorf("log entry %d needs a later release of this program: %w", entry.Index, err))
	}
	return command
}
