package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

func newMetadataCommand() *cobra.Command {
	var directory guestdata.Directory
	command := &cobra.Command{Use: "metadata", Short: "Manage what the metadata service tells the guests of this host"}
	command.PersistentFlags().StringVar((*string)(&directory), guestDataFlag, guestdata.DefaultDirectory, "the switch's directory of that name")
	command.AddCommand(
		newMetadataPutCommand(&directory),
		newDeviceCommand("get", "Print the data of a port's guest as JSON, with the user data in base64", func(output io.Writer, portID uint64) error {
			data, err := directory.Get(portID)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s has no data for %s", directory, flowtable.FormatDeviceName(portID))
			} else if err != nil {
				return err
			}
			return json.MarshalEncode(jsontext.NewEncoder(output, jsontext.WithIndent("  ")), data)
		}),
		newDeviceCommand("delete", "Remove the data of a port's guest", func(_ io.Writer, portID uint64) error { return directory.Delete(portID) }),
	)
	return command
}

// newDeviceCommand returns a command whose argument is the name of a port's TAP device, which need not exist yet.
func newDeviceCommand(verb, short string, run func(output io.Writer, portID uint64) error) *cobra.Command {
	return &cobra.Command{
		Use: verb + " DEVICE", Short: short, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			portID, isValid := flowtable.ParseDeviceName(arguments[0])
			if !isValid {
				return fmt.Errorf("device is %q, expected fp and the port id in hexadecimal", arguments[0])
			}
			return run(command.OutOrStdout(), portID)
		},
	}
}

func newMetadataPutCommand(directory *guestdata.Directory) *cobra.Command {
	var data guestdata.Data
	var keysPath, userDataPath string
	command := newDeviceCommand("put", "Replace the data of a port's guest", func(_ io.Writer, portID uint64) error {
		var keysErr, userDataErr error
		data.PublicKeys, keysErr = parseOptionalFile(keysPath, guestdata.MaxPublicKeysSize, guestdata.ParseKeysFile)
		data.UserData, userDataErr = parseOptionalFile(userDataPath, guestdata.MaxUserDataSize, guestdata.ParseUserDataFile)
		if err := errors.Join(keysErr, userDataErr); err != nil {
			return err
		}
		return directory.Put(portID, data)
	})
	flags := command.Flags()
	flags.StringVar(&data.InstanceID, "instance-id", "", "`id` whose change makes cloud-init configure the guest anew (default: from the port id)")
	flags.StringVar(&data.Hostname, "hostname", "", "the guest's host `name` (default: the port's DNS name)")
	flags.StringVar(&keysPath, "public-keys", "", "`file` with SSH public keys, one on each line")
	flags.StringVar(&userDataPath, "user-data", "", "`file` with the user data, of at most 64 KiB")
	return command
}

// parseOptionalFile returns the zero value for an empty path. Its errors name the file.
func parseOptionalFile[Result any](path string, maxSize int, parse func([]byte) (Result, error)) (result Result, _ error) {
	if path == "" {
		return result, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if err != nil {
		return result, err
	} else if len(content) > maxSize {
		return result, fmt.Errorf("%s has more than %d bytes", path, maxSize)
	}
	if result, err = parse(content); err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}
